# 163: a second outage in one step was hidden

Status: fixed.

**Found by** a model testing the page in a browser. West and then south failed within a quarter of an hour. The day's line for south stayed level.

**Cause.** A step keeps one answer, that with the fewest routers in all.

**Fix.** A point also keeps each region's lowest count, as `dips`, where it is 2% below the point's. The page draws those, and claims that nothing is hidden only for the count and the regions.

**Test.** `TestTwoOutagesInOneStepBothShow` in `internal/history`.

**On the way.** Lowering `counts` itself would have made a point a mix of answers, with regions that do not add up.

**Cost.** About 20 bytes of the history file for each dip.
