# 112: the state was written over 22 times a day

Status: fixed.

**Found by** a model testing the disk, with a line that dropped every 110 minutes, and with a new router that was restarted while cut off.

**Cause.** A write without mesh time was paid for by uptime, and left the budget's mark where it was. The next write with mesh time was paid for the same hours again. A mark that had never been set paid for everything.

**Fix.** Uptime moves the mark too, and the first mesh time only sets it. A time that no clock backs is not used.

**Test.** The case "cut off for hours at a time" of `TestNoDayHoldsMoreThan22Writes` in `internal/store`.

**Cost.** Nothing beyond the promised limit.
