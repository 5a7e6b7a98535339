# 720: a larger side's word labeled a whole side

Status: fixed.

**Found by** a model running the label's swarm, in `swarm:9000070000764`: 1 of 1,059 scenarios. Five of 13 had accepted their losses. The other eight did so just as the cut healed, and the five said `partition` of 8 for one id.

**Cause.** The word reached them before its routers were counted there. It replaced their count of 5 with 8.

**Fix.** A word does nothing on a whole side that counted fewer at the same date.

**Test.** `TestALargerSidesWordLabelsNoWholeSide` in `internal/protocol/scope`. The seed passes. It was not shown on real processes.

**Cost.** None.
