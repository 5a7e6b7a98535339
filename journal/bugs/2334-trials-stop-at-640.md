# 2334: trials of a line stop at 640 routers, to keep a seed green

Status: open, not tried.

**Found by** the model that [chose among the mends](../choosing-among-mends.md).

`mostTried` in `presence/trial.go` was chosen because it left `swarm:3` as it was. That seed failed in half of its redraws because of [1582](1582-a-building-returns-in-a-hand-in.md), so the limit has lost its reason. [A patch](../patches/trials-at-any-size.patch) removes it. A larger mesh only doubts a router that a trial would have found out.

**Test.** None.
