# 3351: a value outlasted its `max_age` if its router saw two leaps between two reboots

Status: fixed, in a mesh of three or more. In a smaller one it is part of [3350](3350-set-back-after-a-power-cut-of-all.md).

**Found by** a model checking its record of clients' requests, on real processes. One router of six rebooted, ran through set-backs of 3 and 28 s, and rebooted again. Its value, with a `max_age` of 65 s, counted at 82 s.

**Cause.** A leap in a later boot caused no write. After the next reboot the date was by a run of mesh time that the peers had forgotten.

**Fix.** A later boot saves a second date, by the run that it is on. That only ever raises an age, so a run that looks alike does no harm, and the first date stays. It needs no [stopwatch](../ages-of-values.md#the-stopwatch).

The finder's script passes with six routers, and with three, which the stopwatch alone did not mend. Its first form let a leap ahead expire a value for good, which the script of [3171](3171-reboot-reopened-a-right-date.md) showed. The random lives now name their runs too, and catch that.

**On the way.** A value that its saved time off had expired still said that it waited for the date, which can have a field refused. That was another tester's lead, and was not seen on real processes.

**Tests.** `TestLeapsBackThatARouterSawBetweenTwoRebootsMakeNoValueYounger` and `TestAValueWhoseTimeOffHasExpiredItAwaitsNoDate` in `mesh` fail without them.

**Cost.** One write of the record for each leap in a later boot, while it has a fresh value with a `max_age`. That comes out of the same ration of 16.
