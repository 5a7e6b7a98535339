# 2334: trials of a line stop at 640 routers, to keep a seed green

Status: fixed.

**Found by** the model that [chose among the mends](../choosing-among-mends.md).

**Cause.** `mostTried` in `presence/trial.go` was chosen because it left `swarm:3` as it was. That seed failed in half of its redraws because of [1582](1582-a-building-returns-in-a-hand-in.md), which is mended. A larger mesh doubted a router that a trial would have found out.

**Fix.** The limit is deleted.

**Cost.** Measured only together with [bridges at any size](730-large-site-left-out.md#in-a-mesh-of-over-640): `swarm:3` fails none of 12 seeds from 55000 before or after, and answers 94.8% for 91.1%, at the same bytes.

**Test.** `TestARouterThatStraysOnAVeryPoorLineProvesThatInCompany` in `presence`, which now has 3,000 routers.
