# 256: a region that failed as another healed was not listed

Status: fixed.

**Found by** a model testing the fixes of the label and the history. The total stayed the same, so the outage passed for changes of region.

**Cause.** Routers back from a cut are never joining.

**Fix.** A gain in a region with an open loss is an arrival too.

**Test.** `TestAHealHidesNoOutage` in `internal/history`.

**On the way.** One or two routers that fail just as as many return still pass for moves. The counts cannot tell.

**Cost.** Nothing measurable.
