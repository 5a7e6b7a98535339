# 184: a lone router's stale clock dated its values for good
Status: fixed.

**Found by** a model testing the fix of [115](115-values-dated-late.md), which caused it. A router with its firmware's date got a record, restarted before it had joined, and its fresh values were missing.

**Cause.** The fix dated by the router's own time, and corrected that only within the same process.

**Fix.** A date written before the process has met a peer is marked. The next process takes an age from it, by the system's uptime if there was no reboot and otherwise by the same clock, and dates the value afresh.

**Test.** "alone with a stale clock, twice" in `TestAValueAgesFromItsWriteWhateverTheClockDoes`. The reproduction passes on real processes.

**Cost.** One more write of such a record, at the first link. If the router reboots and its clock is set before the program starts, the step is taken for age, and the value is missing until it is set again.
