# 001: 27 of 24,025 swarm scenarios were wrong

Status: a limit, that a router which no mixer hears is left out. What could still be built is in bugs 1540 and 1541.

**Found by** the swarm. A model traced all 27 to six causes. In 19 a connected router was out "by proof" of a silence that its own line had not caused.

| Cause | Seeds | What was done | Case in the simulator, and its wrong seeds before |
| --- | --- | --- | --- |
| Its links had died, and its search passed for a dead line | 10 | [Doubt the silence that the missing explain](../wary-passes.md) | `links-die`, 11 of 40 |
| Full hubs ignored its beats | 3 | [Bug 4](004-full-hubs.md) | `full-hubs`, 9 of 40 |
| A burst of loss forged a marked slot | 6 | A shaken pass doubts it | `one-marked-slot`, 17 of 40 |
| A hand-in ended without a doubt | 3 | [The last word](../wary-passes.md#the-last-word) | 16 of 40 with three lines that lose 55%; `TestAFamilyFails` covers it in CI |
| A brief spell excused a long cut | 2 | The excuse is deleted, with the probes that timed it | `brief-spell-on-another-side`, 34 of 40 |
| The label's memory, or a guess | 1 | See bugs 30 and 35 | |
| The checker's address books | 2 | Not the product's | |

**Cost.** See [wary passes](../wary-passes.md#cost). On the same 3,911 new scenarios of up to 200 routers, `3d43e06` was wrong in 3 and answered 86.2%, and `694a642` was wrong in 2 and answered 85.1%.

**A second tracing.** Those two and four of 6,300 new small scenarios were traced: three were bug 3, two were bug 441, and in one a router counted only itself after addresses had changed, which was not followed up. The simulator now also lists [overlooked routers](../overlooked.md).
After those fixes, 2,371 new scenarios of up to 24 routers (30,000 epochs, from seed 8102000000) left out and overlooked nobody. One had a wrong `joining`, `swarm:8102003325`, which is not traced. That is too few to show a gain.

**A third tracing.** At `d0d032c` the seven traced cases got 100 new seeds each, and the open ones 100, or 20 if large. Apart from those that exist to show an open wrong answer, one seed was wrong: [bug 660](660-vain-probes-pass-for-a-poor-line.md).

`full-hubs` had left a router out in 2 of 160 seeds. We had blamed the odds by which probes pass for proof, but the trace showed that the router need not have been alone.
Five peers had answered it, and it took none for a link: they were full or behind NAT, and it still had three links, all dead. And its sweep went through contacts that had never answered, while a few that had were left for later.

| `full-hubs`, 100 seeds of three ids | Hand-ins that judged their own router out | Answered |
| --- | --- | --- |
| Before | 180 | 68% |
| Any peer will do while all links are silent | 163 | 71% |
| Each batch of a barren search also asks three contacts that last answered | 81 | 79% |
| Both, with one such contact | 57 | 88% |
| Both, as built | 31 | 95% |

In 200 further seeds none was wrong or overlooked a router. `links-die` answers 55% for 45%, and 466 new scenarios of up to 200 routers 84.8% for 84.1%, with no wrong answer either way.
The form with one contact turned a seed of `one-cut-from-a-hub` red. A hub doubts a router that was cut off if its other link lost beats meanwhile: in 4 of 400 seeds before, and 2 of 500 as built. None of this was run on real processes.

`swarm:7272600211` was a form of bug 338, in a mesh's first pass. The only mixer was behind NAT, the doubts of two routers ended at links that could not reach it, and word of such routers counts only after a fall.
Heeding it after growth too (`journal/patches/strays-after-growth.patch`) mends that seed. But doubts are now passed on, and 250 launches and waves of joiners behind NAT overlooked nobody without it, while it cost the second kind 0.3 points. So it was left out.

In `swarm:7272300284`, nearly all of 120 routers left ten seconds after one had joined, and one of them came back from a disk that lacked the joiner.
The joiner had stopped asking for contacts at the side's count, two short, and lacked just that one. Routers that know no address of each other are separate sides, and both said `partition`; the checker assumes that every packet tells all. 280 seeds of three like scenarios did not repeat it, so nothing was changed.

**The silent paths that were left,** each read again at `7dd1ba56`. The run of 300,000 epochs of all sizes that was once the goal has not been made.

| Path | Now |
| --- | --- |
| A router's links die, and 30 probes of its search pass for proof | Ended by the firm proof ([1422](1422-a-run-of-dead-contacts.md)), and for a router that reaches few by a sweep ([369](369-the-few-open-routers-fail.md)) |
| Each test of a line is a sample | Its odds are for one line, not the mesh: [1541](1541-odds-of-a-proof.md) |
| A joiner keeps the weak proof until its first reply | [1540](1540-joiners-weak-proof.md) |
| A router is out while all machines are overloaded | Two causes were found: [1241](1241-out-on-a-full-machine.md) and 1560. The old leads, of `overload-passes` and `turn-1-on-shared-machines`, were redrawn and never traced |
| The seal waits for a late doubt only if 2% are missing | No loss was found. One router of 64 or 120 got round trips of nearly E/30, or holds of up to that with and without 30% loss. That began up to E/3 before the pass, and its mixer, its family or nobody crashed. None of 216 runs left it out. That is a search, not a proof |
| What a mixer keeps of a router that is out fails with it | Real, and fixed: [1543](1543-judge-fails-with-a-presumption.md) |
| What was left of bugs 3 and 6 | The first is a blur now, and the second is fixed ([600](600-no-record-gets-out.md)) |

**The limit: a seal does not wait for a router that it has not heard.** Take a router R on a line that loses 55%, and two histories that agree until E/30 before an epoch's end. In one R crashes then. In the other every packet that it sends from then until the seal is lost by chance.
Every other router gets the same packets in both, so they serve the same. In the second R is in no blur, so a right reply must allow for its record. Copies given away earlier do not help, since R may have changed the record just before that moment.
So the means would be refused after each such crash or blackout. Ten routers that flap could cause that in most passes, which promise 6 forbids.

That shows that no protocol makes the chance zero. It does not show that ours is small enough, so we counted the whole copies of its record, in hand-ins and doubts, that a router sends while none arrives. Those of the last E/60 before the first answer were not counted.

| The router's line | Seeds | Fewest copies | All are lost at 60% |
| --- | --- | --- | --- |
| Has lost 59% for the last 0.4 E | 80 | 49 | Once in 7·10¹⁰ passes |
| Loses nothing else, as in the expected failure | 8 | 37 | Once in 1.6·10⁸ |

With two passes an epoch, that history stays under one in a million for the whole mesh while it has under 37,000 lines that steadily lose 60%, or under 80 that begin to in each pass. At 32%, 37 copies are lost once in 2·10¹⁸ passes, which holds for any mesh.
This takes losses to be independent. It leaves out a doubt's second leg, from a link to its mixer, and histories too rare for those seeds in which the router sends fewer. Those belong to 1541.

**Tests.** `TestOpenARouterWhoseFirstDoubtsAreLostByChanceIsNotLeftOut` in `mixing` shows the limit, by dropping all of those copies. `TestALossyRouterSendsItsRecord46TimesWhileAMixerCouldStillReportIt` guards their number.
`TestARouterWhoseRoundTripsAllFailByChanceIsNotLeftOut` and `TestARouterWhoseLineTurnsSlowAsItsMixerCrashesIsNotLeftOut` pass. `TestCase/full-hubs` has a floor that the old search misses.

**A lead from the real day** at `1ec73af` (`--epoch 40s --epochs 13`). Seed 96009 of 3,000 routers, and 96101 and 96114 of 10,000, each overlook a router, though no answer was convicted. The first is [bug 365](365-silent-with-a-spent-budget.md), and the last has the same history but was not traced.
In 96101 a router started 1.5 s before the launch's first epoch, and its only contact did not answer for five seconds. Three other newcomers probed it meanwhile, so the checker took it for connected. That was not followed further.

**At `4934208`** the swarm had no wrong answer in 127,845 epochs of all sizes, but four scenarios overlooked a router. So did seed 97019 of the real day at 3,000, again in the launch's first epoch, and seeds 3 to 5 at 100,000. None was traced. The last two such leads that were, 365 and 369, were real.
