# 305: new routers with disks of their own end a minority's label

Status: open, not tried.

**Found by** a model testing the last fixes of the protocol. Two of 14 were cut off. Three new routers, which had answered `whole` among themselves on a bench, were installed beside them, and all five said `whole`: 5 of 5 runs on real processes. `3d43e06` keeps the label.

**Cause.** The fix of bug 301. `Memory.EndedBy` takes any larger disk that was whole below the usual size for one that has accepted these losses, though it may never have known of them.

**Fix.** None yet. It needs evidence that the disk's past reaches back before the label began. Failing that, undo 29e738b: bug 301 errs toward `partition`, and this one toward `whole`.

**Test.** `TestRoutersFromABenchEndNoMinoritysLabel` in `internal/protocol/labeltest`, expected to fail. With 29e738b undone the bug does not show.

**Cost.** None.
