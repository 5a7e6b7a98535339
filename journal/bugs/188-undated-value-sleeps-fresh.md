# 188: a value set without a date does not age while its router is off
Status: open, tried.

**Found by** a model testing the fix of [115](115-values-dated-late.md). 3d43e06 has it too. A value was set under an unset clock, its router lay off for over `max_age`, and on joining it was counted.

**Cause.** Nothing on such a router measures time without power.

**Tried.** The system's uptime now carries the age across a restart of the program. That makes the reproduction pass, but only because it stops a process and reboots nothing. So does mesh time, if it has run on unset meanwhile. After any other reboot the value still counts, for at most one `max_age`. Dropping it would be wrong after every short reboot, and [a doubt would refuse the count too](../ages-of-values.md).

**Test.** `TestAValueWithoutADateAgesWhileItsRouterIsOff`, expected to fail.
