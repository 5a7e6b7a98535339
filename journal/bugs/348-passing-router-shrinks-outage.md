# 348: routers that moved through a failed region shrank its outage

Status: fixed.

**Found by** a model testing the clients. Three dead were listed as one, and the outage ended with two still dead. 3d43e06 did not do so.

**Cause.** A region's balance of moves could not go below 0, so the move out was booked and the move in was not.

**Fix.** It can, by as many as have moved out of other regions in that answer.

**Test.** `TestRoutersThatPassThroughARegionShrinkNoOutage` in `internal/history`.

**On the way.** A negative balance at first chose too low a size to compare with, as a model testing the fixes showed: `TestRoutersThatMovedInBeforeAnOutageAreOfItsRegion`. Three movers at once are [355](355-latecomer-misses-level-outage.md). While they stay, the region is listed by what it lacks, and the rest as unplaced.

**Cost.** Nothing measurable.
