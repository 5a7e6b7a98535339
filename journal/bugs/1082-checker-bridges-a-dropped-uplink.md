# 1082: the checker joined two groups by a go-between beyond their dropped uplink

Status: fixed, in the simulator's account of the cuts. The answers were right.

**Found by** a model tracing `swarm:2000000510384` of [990](990-wrong-in-ten-thousand-scenarios.md).

**What happened.** `block_pairs` parted the odd routers from the even, with router 0 between them. The uplink of routers 2 to 7 then dropped. No path was left from 2, 4 and 6 to 3, 5 and 7, and each three counted themselves, labeled.

**Cause.** The search for islands knew the planned cuts, but not the drops, which the plan keeps apart.

**Fix.** A drop is one of its cuts, and amid blocked pairs the simulator looks again whenever one begins or ends.

**Test.** `TestADroppedUplinkTakesAwayTheGoBetweenOfBlockedPairs`.
