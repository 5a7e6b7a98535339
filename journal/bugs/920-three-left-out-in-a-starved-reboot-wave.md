# 920: three routers are left out in a wave of reboots on saturated cores

Status: mended where over three routers and a hundredth have stalled ([2642](2642-half-on-a-busy-core-are-left-out.md), [2521](2521-a-squeeze-costs-three-ids.md), which replace the rule below). Open for fewer. The promises allow those as pauses, though nobody paused the routers. The first three left no record of stalls, so for them the cause is inferred.

**Found by** a model in [the recorded check](../recorded-check.md), at fe2799a: `outages` with seed 92020, 1,000 processes on three cores, a 28 s epoch, 1% loss, half behind a firewall.

**How it shows.** A quarter of the routers were killed and restarted over two epochs. 996 routers then served a count of 896 to 898, labeled `partition`, where 900 had run through the epoch. The next id also lacked one router in each of the same three regions.
Routers 839, 898 and 900, of those regions, refused with "this node was cut off during the epoch". None had been restarted, paused or cut off in those epochs. The wave also lost three ids, two of them running.

**Evidence for starvation.** The cores were 40% busy on average, and 94% to 99% for six seconds that lie in both epochs. Thirteen HTTP calls in that time took 0.9 to 2.7 s, and E/30 is 0.93 s. None of the three was polled then.
The wave brought four such bursts. The crash of a tenth, the cut and the heal before it lost no id.

**Not known.** Why a wave more than doubles the need for CPU for seconds, and why these three were not doubted.

**Repeated** once as `wave`, at 5c5109e on six cores: nobody was left out, and no id was lost. The commit and the victims differed too.

**Measured under ties,** with a build in which each process logged its stalls, the time that packets lay in its socket and its drops, and each mixer the names that it held or doubted. There were 600 processes on three cores, and one run of each row.

| Run | Cores busy | Ids under 99% answered | Left out of a served answer |
| --- | --- | --- | --- |
| 48 s epoch, a wave of reboots | 34% | 0 of 17 | Nobody |
| 12 s epoch, up to 60 busy loops a core, the wave | 69%, and over 95% a quarter of the time | 29 of 40 | 21 routers in four ids |

Of the 21, 20 had stood still for 0.38 s or more within that epoch, by their own watchdogs. The other left a packet unread for 0.36 s, so it was very likely paused too.
So the blur that applied was the pause, and not the queue: many of their queues stayed under E/30, which is 0.4 s.

**Measured under the flood,** with each process logging its late timers and its own verdict: 400 processes at a 16 s epoch, seed 17005, three waves of reboots. Every 25th shared a core with up to 300 busy loops, and the other cores were overloaded at times too.
It answered 21%, and none of 2,682 answers was wrong. 5 served ids fell short, by 32 routers in all. 31 routers had judged themselves out of them, and each had stood still for 0.59 s or more within that epoch.
The remaining one was not identified; routers were being killed at that epoch's end. The checker's pass is weak evidence here, since it blurred 4,447 half epochs. The log is the evidence.

**A gap in the lab, mended.** The protocol takes E/48 of lateness for a pause. The status counted only gaps of over E/32, and the rig excused only those, so it could convict a right answer.
A stall is now lateness of over E/64. The rig still wants the kernel to confirm as long a wait, so a node that blocks itself has no excuse. The promises set no least length for a pause.

**A mistake.** Four runs before that one had the lab's network on the nodes' cores. It ran 10 to 244 s late, and said so. In the worst, half of the nodes never joined, and 42 counts of 1 were called wrong, as if their routers had been connected; at least one was also served past its expiry by the lab's clock. Those were not traced.

**Test.** `TestWatchdogReportsEachStallOnceAndInFull`. The recorder's judge still knows no pause that it did not cause.

## A stall of the mesh at large

**Cause.** A stalled router is in or out and never in doubt, so that [one sick machine](../sick-machines.md) withholds no answer. Nothing asked whether the others had stalled too.

**Fix** (`mixing/stalled.go`). The mixers average how many of them have stalled in the epoch. If many have, no candidate is issued that misses a router. The mixing goes on meanwhile, so a late record still makes an answer.
A real crash must not silence a mesh that keeps stalling, so the wait ends after eight ids. A mixer that then lacks a record which was promised to it still leaves no bound.

Forty real processes at a 6 s epoch, each stopped by signals about 1.2 times an epoch, for 0.03 E and on average as long again:

| One run of 60 ids each | Served too low | Refused |
| --- | --- | --- |
| `9c515681` | 16 | 19 |
| Only if over half of the mixers have stalled | 8 | 25 |
| Over a fifth, and the rule for promised records | 1 | 40 |
| The same on the final protocol | 1 | 41 |

Those that stall longest do not mix, which is the likely reason that half was too high. The ids that were still low were not traced; the last came just after the stalls began.
Busy loops did not show the bug this time: with one a core nothing stalled at that epoch, and with more, or in bursts, `9c515681` refused most ids and served none too low.

**What failed.** Letting a large count miss 1%, and then 2%, which kept `squeezed-hand-in` to one lost id. That let the first symptom back: a count of 1,187 for 1,199, whose missing routers had each followed another winner in one slot of the squeeze. The allowance is deleted.

**Cost.** No bytes until a mixer has stalled. While many keep stalling, any crash costs eight ids, so a large mesh with churn answers few. One squeeze costs up to three ([2521](2521-a-squeeze-costs-three-ids.md)).

**Tests.** `TestAMeshThatStallsAsAWholeLeavesNobodyOut`, `TestALargerMeshThatStallsAsAWholeLeavesNotEvenOneOut`, `TestAMeshThatKeepsStallingAnswersAgainAfterACrash` and `TestAMeshThatKeepsStallingWaitsForRoutersThatReserve` in `mixing`. `TestOpenRunningRoutersAreCounted/920` is expected to fail.

## What is left

A router that stands still from before the hand-in until the seal sends what a crashed one sends: nothing. If the mesh refused for it, one sick router could withhold every answer, against promise 6. Its record is unknown until it wakes, so only a pass that waits can doubt it. So for up to three routers, or ten in 1,000, an omission can only be made rarer.

A second model accepts the argument for those few: waiting out each missing router's E/4 would break promise 6's limit on age.

## From a fifth to a hundredth

The rule of 2642 began at a fifth, to keep answers. It now begins where promise 6 ends, and the mixers collect the tags of up to 1,200 routers.

| Simulated | A fifth | A hundredth |
| --- | --- | --- |
| 7 of 48 starved: low and refused ids of 17 | 9 and 0 | 0 and 7 |
| 8 of 100 | 11 and 0 | 0 and 11 |
| `pause-short` among 200, eight seeds: answered | 98.9% | 98.9% |
| The real day among 1,000, where 2% stand still for 0.08 E in each half epoch, four seeds: answered | 95.4% | 13.7% |
| The same: B/s | 223 | 313 |

**Cost.** The last two rows, which were [3020](3020-a-few-stalls-silence-a-mesh-with-churn.md). The checker calls no answer of those runs wrong under either rule, since a pause is a blur.

**Test.** `TestAFewRoutersOnABusyCoreAreCountedOrTheIDIsRefused` in `mixing`.
