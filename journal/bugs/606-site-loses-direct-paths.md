# 606: a site that lost its direct paths was left out

Status: fixed.

**Found by** a model testing the core, on real processes, in 5 of 52 trials; `3d43e06` had 10 of 19. Three of 28 routers lose their paths to 24, and still reach a gateway that reaches one of those. An exact 25 was served.

**Causes,** from the simulator's packets. The finder had guessed at the search for the last path, which is the rarer [607](607-last-path-is-found-late.md).

| Cause | Rule now |
| --- | --- |
| The site's mixers offer in vain, count as strained, and stop. They answered another circle's canvass only after three more exchanges | One with under four executors answers once it has stopped |
| The paths fail after the executors are named. The gateway, a mixer that they never admit, passed doubts only to them | It sends them on to its links, as in [338](338-tail-left-out.md). So is any last word sent on |

Wrong ids fell from 15 in 60 seeds to none, and to 1 in 100 new seeds.

**Test.** `TestASiteThatLosesItsDirectPathsIsNotLeftOut` in `internal/protocol/mixing`, of whose 24 seeds 5 were wrong. On real processes the finder's script had no wrong id in 17 trials, which is too few to tell by itself.

**Cost.** None that showed: 539 scenarios of the swarm answer 86.5% for 86.4%.
