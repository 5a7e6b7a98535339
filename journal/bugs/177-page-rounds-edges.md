# 177: the page rounded a bin's edge inward

Status: fixed.

**Found by** a second model testing the clients. A median of 99.9991% was "100% or more".

**Cause.** Edges were rounded to the nearest of four digits.

**Fix.** They keep all their digits.

**Test.** `TestPageRoundsNoEdgeOfABin` in `internal/api`.

**Cost.** Nothing measurable.
