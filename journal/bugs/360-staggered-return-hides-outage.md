# 360: a small outage was not listed amid another region's staggered return

Status: fixed.

**Found by** a model testing the clients under load. Two crashed in the id that counted the first two of four returners. So does 3d43e06.

**Cause.** The total and `joining` were both level, so the drop passed for a move.

**Fix.** A router is joining for two ids at most. Those of two ids ago are now due in the count.

**Test.** `TestAStaggeredReturnHidesNoSmallOutage` in `internal/history`.

**On the way.** One that restarts again stays joining, and a model testing the fix had moves listed as a loss beside it. Joiners are now due only as far as a failed region has gained: `TestARouterThatKeepsRestartingMakesNoMoveALoss`.

**Cost.** Nothing measurable.
