# 255: a router that changed its region beside a joiner was missing

Status: fixed.

**Found by** a model testing the fixes of the label and the history. The released program had this case right.

**Cause.** The first fix of bug 150 counted a joiner once for each answer in which it was joining, and recognized no move while anyone was.

**Fix.** Arrivals are counted once, in the step where a region gains. A drop of one or two is a move if neither the count nor the count plus the joining fell.

**Test.** `TestAMoveBesideAJoinerIsNoLoss` in `internal/history`.

**Cost.** Nothing measurable.
