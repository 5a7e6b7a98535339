# 441: a burst of loss on all lines passed for one router's blackout

Status: fixed.

**Found by** the swarm (`swarm:7171500317` and `swarm:8101003957` at `f2d43e0`), and traced by a model.

**Cause.** A router that hears nobody for E/30 of its hand-in gives a doubt that counts only if three or more are missing. The guards against loss on all lines look at the slots before the pass, or need two silent routers or three failed links. Among three routers, two are often lucky.

**Fix.** Fewer than four others are no witnesses of a calm mesh.

| Rule | Wrong seeds of `bursts-among-three` after it |
| --- | --- |
| Of three or more mixers, one that hears no other for E/30 of the hand-in is strained. One of up to two, on a line that loses 10%, doubts all silence | 4 of 200 |
| On a side of up to four, a silent hand-in ends in a full doubt | 2 of 300 |
| A sole mixer that counts under four refuses if a promised record is missing. One dark slot in which the judge missed beats too is a doubt there | 0 of 500 |

**Test.** `TestCase/bursts-among-three`, with 200 seeds. It was not run on real processes.

**Cost.** In a mesh of three or four, a blackout during the hand-in can cost that id, as can a crash just before it. The case answers 39.2% for 40.5%.
