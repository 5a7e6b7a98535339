# 3230: an expired value counted after a reboot and a set-back of the clocks

Status: fixed. [3231](3231-set-backs-while-a-router-is-off.md) is what is left.

**Found by** a model making the last recorded check, on real processes. One router of five set a value with a `max_age` of 100 s, was off for 60 s and booted. All clocks were set back by 40 s, in two steps or before a restart of all processes. The value counted until it was 140 s old. `b1624841` did the same with two steps.

**Cause.** After a reboot the age rested on the date, and on the one leap back that the peers keep in memory. The fix of [3066](3066-value-lost-when-clocks-are-set.md) had covered that until it was undone.

**Fix.** While the run of mesh time that gave the date lasts, `WithTimeOff` notes how much of the age the uptime has missed, and that is saved. The age is never less than the two together. No date moves and no age falls, so [3170](3170-expired-value-revived.md) and [3171](3171-reboot-reopened-a-right-date.md) cannot return. A run that only looks alike began later, and so shows too little time off.

**Tests.** Two rows of `TestAValueWhoseAgeIsKnownExpiresOnTime` in `mesh` fail without it. The finder's script passes in both forms, as do those of 3170 and 3171. The simulator does not run the fix, and no second model has tried to break it.

**Cost.** One write of the record after a reboot, if it has a value with a `max_age` that was fresh. The record's file has a new key, `off`.
