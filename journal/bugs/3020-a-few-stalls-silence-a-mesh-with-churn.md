# 3020: where 2% of the routers stall, a mesh with churn answers few ids

Status: fixed for pauses of up to a slot. Longer ones are [3021](3021-sleepers-are-doubts.md).

**Found by** the model that lowered the threshold of [920](920-three-left-out-in-a-starved-reboot-wave.md) to a hundredth, in the simulator. It came with that fix.

**Cause.** Amid many stalls, a count that was short of the last was refused for any router that might be missing. On the real day about 20 of 1,000 always are, by blackouts and poor lines, and the count moves by a few with each id.
So the rule refused nearly always, though nearly all stalled routers had been counted. It also let a low count pass whenever another router came back.

**Fix** (`submit/stalled.go`, `mixing/many_stalled.go`). The stalled routers speak for themselves. One that is not counted gives a silent doubt that shows its sleep, which stands if many have stalled. The pass then waits until any short pause over the hand-in has ended.
No packet has a new field. Above a fifth the old refusals stay as well, since so many stalls hold up doubts too, and can put routers out that have not stalled. The mixers keep the lowest tags, so one list tells both shares.

| Simulated at 48 s: the real day among 1,000, of which a random 2% stand still for 0.08 E in each half epoch | Answered | Age, p50 | B/s |
| --- | --- | --- | --- |
| A fifth is many, four seeds from 1 | 98% | 19 s | 271 |
| A hundredth, the same seeds | 18% | 99 s | 389 |
| With the first draft of this fix | 98% | 27 s | 352 |
| A fifth, six seeds from 21 | 98% | | |
| With the fix | 93% | | |

No result of the last row left out a paused router whose line had worked.

| Constructed, with pauses of up to E/5: low and refused ids of 88 | A hundredth | With the fix |
| --- | --- | --- |
| 5 of 30 | 0 and 55 | 0 and 53 |
| 7 of 48 | 2 and 61 | 0 and 20 |
| 8 of 100 | 1 and 65 | 0 and 33 |

Over half of the counts that the last two then serve are widened by a doubt.

**On real processes,** five of 60 were stopped for up to 0.14 E in each half epoch, and eight crashed in turn, at a 12 s epoch on full cores. Of 19 ids, eight were refused before the fix. Two runs of its drafts refused four and none, and no answer was wrong.

**What failed.**

- Waiting only for a short count. After an answer with a doubt, the last count lacks that router too.
- Taking a router for out once it had not been called for E/4. After an idle slot, a pause of E/6 is enough for that. Calling a router that has stalled more often left its first pause, so now it is a doubt unless its timer was E/4 late.

**Cost.** While many stall, answers come about E/6 later, and a pass has less time for further attempts. A pause of up to E/3 may be doubted where it was out. A mesh without stalls sends the same bytes.

**Tests.** `TestAMeshWithChurnAnswersWhileSomeRoutersKeepStalling`, `TestARouterThatFirstStallsThroughTheHandInIsDoubtedIfManyHaveStalled` and `TestARouterIsDoubtedIfItsPauseAfterAnIdleSlotMayHaveBeenShort` in `mixing`.
