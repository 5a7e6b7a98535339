# 112: the state was written over 22 times a day

Status: fixed.

**Found by** a model testing the disk, with a line that dropped every 110 minutes, and with a new router that was restarted while cut off.

**Cause.** A write without mesh time was paid for by uptime, and left the budget's mark where it was. The next write with mesh time was paid for the same hours again. A mark that had never been set paid for everything.

**Fix.** Uptime moves the mark too, and the first mesh time only sets it. A time that no clock backs is not used.

**Test.** The case "cut off for hours at a time" of `TestNoDayHoldsMoreThan22Writes` in `internal/store`.

**What remains.** After a write under a mesh time far ahead, only uptime pays until the clocks reach that mark. A router that then never runs for two hours stops saving contacts and counts once its budget is spent. Nothing confirmed depends on it.
Letting the mark go back would pay a swinging clock at every swing.

**Cost.** Nothing beyond the promised limit.
