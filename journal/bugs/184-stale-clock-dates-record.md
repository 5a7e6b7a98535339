# 184: a lone router's stale clock dated its values for good
Status: fixed.

**Found by** a model testing the fix of [115](115-values-dated-late.md), which caused it. A router with its firmware's date got a record, restarted before it had joined, and its fresh values were missing.

**Cause.** The fix dated by the router's own time, and corrected that only within the same process.

**Fix.** No date is saved before the router has met its mesh. The first fix saved one and took an age from it, which was [bug 264](264-stale-date-still-final.md).

**Test.** "alone with a stale clock, twice" in `TestAValueAgesFromItsWriteWhateverTheClockDoes`. The reproduction passes on real processes.

**Cost.** One more write of such a record, at the first link.

**Since then** [the rule has changed](../ages-of-values.md#the-rule): after a reboot, a value that no dates prove fresh is missing, and the status says why.
