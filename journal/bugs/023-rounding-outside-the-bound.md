# 023: opposite values of great size hid another from the bound

Status: fixed.

**Found by** a model reading the arithmetic ([bounds](../bounds.md)).

**Rate.** It had never been seen. It takes a vector that no swap has reached, holding 1e20, 1,000 and −1e20 in that order. Among 4,000 values of 1 and 2, the mean was served as 1.5 ± 0.001 for 1.749.

**Cause.** The sum rounds the 1,000 away, and the slack for rounding went by the candidate's scale. My first try mixed the large values in, and showed nothing: their squares then reach the candidate, and the mean is refused.

**Fix.** A vector's residual includes its own rounding, which its squares bound.

**Test.** `TestOppositeValuesHideNoOtherFromTheBound` in `internal/tally`. It was not run on real processes.

**Cost.** One square root for each cell of a residual.
