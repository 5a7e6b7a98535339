# 134: one returning router labeled a whole side

Status: fixed.

**Found by** a model checking clients' records under faults. Five had accepted their losses. One router came from the other side, and all six said `partition` of 16.

**Cause.** `Merge` weighs how large each side has been, and not how much of it has come.

**Fix.** Routers vote for their memory, and the heaviest gives way to a majority unless that may be from its own past: see [the design](../label-by-names.md).

**Test.** `TestOneReturningRouterLabelsNoWholeSide` in `internal/protocol/labeltest`, also for a router that comes straight from the larger side. The finder's script passes on real processes.

**Cost.** Two or three bytes in each swap.
