# 188: a value set without a date does not age while its router is off
Status: fixed.

**Found by** a model testing the fix of [115](115-values-dated-late.md). 3d43e06 has it too. A value was set under an unset clock, its router lay off for over `max_age`, and on joining it was counted.

**Cause.** Nothing on such a router measures time without power.

**Tried.** The system's uptime now carries the age across a restart of the program. That makes the reproduction pass, but only because it stops a process and reboots nothing. If the router's mesh had lost the date, the value is now [unsure](../ages-of-values.md). If the router had no mesh, or one that never had a date, it still counts, for at most one `max_age`.

**Why that stayed.** A short reboot and a long one leave the same disk and clocks. Dropping the value is wrong after the first, and counting it after the second. Doubting it was built, and gave one router a veto ([324](324-unknown-age-withholds-means.md)). The peers cannot help, as they do in [300](300-time-ahead-hides-time-off.md): none knew the router before it went off.

**Test.** `TestAValueThatNoMeshHasDatedAgesWhileItsRouterIsOff`, then expected to fail.

**Fix.** Such a value is now [missing, and the status says why](../ages-of-values.md#the-rule), after a short reboot too. The test is `TestAValueWhoseAgeIsUnknownIsMissingAndTheStatusSaysWhy`.
