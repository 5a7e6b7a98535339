# 2330: what the simulator only models

Status: open, not tried.

**Found by** a model that listed what the project's own records admit.

The simulator runs the shipped protocol, but only a model of the packet envelope, so it could not show [366](366-clock-a-minute-slow-never-joins.md) or [65](065-recordings-at-a-stale-boot.md). Its model of busy machines [has mispredicted each run on real ones](../rig.md).

Nor does it play [the stopwatch](../ages-of-values.md#the-stopwatch) or save a value's time off, since only the daemon gives a node those. Its figures lack the stopwatch's 17 or so bytes in each full reply to a probe. Random histories in `stopwatch` and `mesh` stand in.

**Test.** None. The gap is code that the simulator does not run, so no run of it can fail. The real envelope has its own tests, with the expected failure of 65.
