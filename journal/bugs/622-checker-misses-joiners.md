# 622: the checker allowed no joiners beside a router that answered for itself

Status: fixed.

**Found by** a model running the swarm, in `swarm:8102003325`, one of the scenarios of bug 342. A router counted itself, named two as joining, and was convicted.

**Cause.** The answer was right. Its line had been down in the middle of the epoch, and was back for the last quarter, with both restarted peers in reach. The checker looked for joiners only behind the line that had failed.

**Fix.** Those beyond it may be named, unless the line was down from the last quarter through the pass.

**Test.** `TestARouterThatAnswersForItselfMayNameJoinersOnceItsLineIsBack` in `internal/lab/check` has both.

**Cost.** None.
