# 013: routers count only themselves when every line loses nearly all packets

Status: a stated limit.

**Found by** a model tracing the swarm ([finding peers](../finding-peers.md)).

**Cause.** At 98% loss one round trip in 2,500 succeeds, so 640 unanswered probes look like a one-way cut. But one packet in 50 does arrive.

**First rule.** A router without replies that gets a probe spends its own probes on that sender, marked `HeardYou`, which cannot cross a one-way cut. That still takes two packets through the loss, and took 89 wrong seeds of 100 to 27.

**Second rule.** Each probe says whether its sender has gone unanswered for two slots. One such packet shows a router in the same state that the trouble is not its own. Across a one-way cut they keep coming, so a sender that is heard for eight slots running ends that.
So do steady replies, or three epochs without a sign. Meanwhile the router keeps probing, so that the others get their signs.

| Routers | Loss | Epochs | Wrong seeds with the first rule, of 100 | With both |
| --- | --- | --- | --- | --- |
| 8 | 98% | 2.5 | 25 | 0 of 500 |
| 3 | 98% | 7.5 | 14 | 0 of 100 |
| 30 | 98% | 3.5 | 100 | 0 of 100 |
| 8 | 99% | 3.5 | 77 | 1 of 100 |
| 2 | 98% | 7.5 | 98 | 6 of 100 |

The second rule was not run on real processes.

**Wrong guess.** "Unanswered" first went by anything that might be a reply. Stray requests for a reservation then unmarked most probes, and one seed in 100 stayed wrong.

**Left.** A pair has few packets to go by, and a chance run of them passes for a steady stream. Some loss defeats any number of probes, so only a router that never answers alone would always be right.

**Cost.** No bytes in a calm mesh, and 943 scenarios of the swarm answer 85.9% with the second rule as without. If the others really fail during such loss, the survivor answers up to three epochs later.

**Test.** `TestHowOftenAFewRoutersCountWrongly` allows no wrong seed among two, three or eight.

**Since then** the promises let an unlucky router answer for itself, and the checker grants that from a trace of its asks.

**Expected failure.** `TestOpenRunningRoutersAreCounted/13` in `mixing`, also for [69](069-promise-3-has-gaps.md). The two histories: all of a router's probes and all packets to it are lost by chance for an epoch, or it is cut off. It gets nothing in either, and promise 5b wants its own answer in the second.
