# 2918: a minority's joiner loses a `--record` number to a reboot and a later revision

Status: fixed. It was what was left of [2915](2915-first-record-lost-at-a-reboot.md).

**Found by** the model that fixed that, in the code. The number was missing, and not wrong.

**Cause.** Without its exact age the router cannot tell whether the later revision was in force elsewhere when the number was given. Clocks that have gone back leave the same doubt about the first.

**Fix.** The number keeps the revision's number, and stays placed under any later one that tells of no other unit from there on. Its place no longer rests on [a date](3060-first-record-and-set-clocks.md), so clocks that go back leave no doubt.

**Tests.** `TestAFirstRecordKeepsItsUnitOverARebootOfItsMinority` in `mesh`, and `TestAMinoritysJoinerKeepsItsFirstRecordOverAPowerCutAndARevision` on real processes, which failed before.

**Cost.** About 17 bytes for each such number.
