# 1341: a router whose links have all crashed passes over the one peer that answers

Status: fixed. It cost answers, and gave no wrong one.

**Found by** a model asking why `TestCase/full-hubs` answers about as much as its floor of 0.85.

**What happened.** Six of 24 seeds lost two ids of three. In each, one to three routers had no company in the slot after the crash, and were in doubt for both epochs that hold it.

**Cause,** the same in all three that were traced. The search begins when the first link is given up, and a full hub answers at once. Any peer will do only when all links are given up, which comes one round of asks later.
By then the search has found somebody, so it no longer asks those that last answered, and sweeps contacts behind NAT for the rest of the slot.

| Option | Result |
| --- | --- |
| On giving up its last link, a router takes the last peer that answered in that slot | Taken. It sends no further probe |
| Go on asking those that last answered | Not tried. Each reply counts as one more peer found, so the search would end too soon |

| `full-hubs` | Answered before | After |
| --- | --- | --- |
| The 24 seeds from 32000 that were traced | 83.3% | 100% |
| 40 new seeds from 32500 | 90.0% | 100% |

It fires 19 times in six epochs of the real day with 5,000 routers, and 24 to 96 times in a crash, a cut or a wave of reboots among 10,000.

**Tests.** `TestCase/full-hubs`, with its floor unchanged, and `TestARouterThatLosesItsLastLinkTakesTheFullHubThatHasJustAnswered` in `protocol`, which fails without the fix.
