# 199: one router that is two go-betweens from the rest stops every answer

Status: open, not tried.

**Found by** a model trying to break the fix of [bug 138](138-one-bridge.md), on 24 real processes. One router had a path only to a second, and that one only to a third. None of 12 ids got a complete answer, and none a wrong one. `3d43e06` does the same.

**Cause,** by reading only. The floods put the router on the side. But a record must go straight to a mixer, and its one neighbour cannot find the executors to be one. So it is in doubt in every pass.

**What would mend it.** A link would have to carry the hand-in and its receipt. Leaving the router out instead would be a wrong answer.

**Test.** `TestARouterBehindTwoGoBetweensWithholdsNoAnswer` is expected to fail.
