# 2118: a router on a slow, lossy line crashes just after the blur, and is left out

Status: fixed.

**Found by** a model testing the core, on real processes behind a relay. The router's download takes 0.029 E and it loses 29% each way, which is no blur. It is killed 0.037 to 0.052 E after the end.
The others served an exact 9 for 10 in 8 of 624 such crashes, and in none of 438 with the kill at E/4.

**Cause,** by reading. Its invitation comes only at the epoch's end, so it has time for one or two copies of its record. Its early doubt is one copy to each of two mixers, and none if the line seems lossy. If those are lost, its mixer has only its reservation, as of a router that crashed in time.

It takes a router that does not yet know its line to be lossy, as after a restart: in simulation 4 of 600 runs are wrong if the loss has just begun, and none of 1,000 if it is old.

**Tried.** Its first vote had also put its time 0.015 E behind, which [2100](2100-slow-upload-counts-an-old-record.md) mends where the wall clock is right. Then 2 of 360 crashes were wrong, which is no clear gain. One of the two still had that error, and one did not.

**Traced.** The gap is wider than that. A last word is due E/15 into the pass, which is after the blur. Most routers that were left out had not even found a mixer by then. A line with a round trip of 0.014 E does not count as queued, and gave no early doubt at all.

**Fix** (`submit/warnings.go`). A router whose round trip is over E/100, and that has no receipt by the epoch's end, gives up to 16 early doubts within the next E/30. They go to the same two receivers, so no more withdrawals are needed than before.

| Wrong counts, with the crash at E/27 | Before, of 800 | After, of 600 |
| --- | --- | --- |
| A download of 0.029 E and 29% loss: new, very new, old, and with `turn = 1` | 4, 1, 1, 2 | 0 |
| The delay in the upload, or half in each | 1, 1 | 0 |
| 0.014 E and 45% loss: new, old | 22, 2 | 0 |
| No delay and 55% loss | 0 | Not played |

On real processes, four of 44 routers had a download of 0.014 E, began to lose 45%, and were killed 0.04 E after the end. `9c515681` served too low a count in 7 of 36 trials and refused 2; the fix none, and 9.
An earlier pair of runs gave 2 and 1 of 30, but its relay was late by up to E/30, which is a blur.

**What failed.**

- Repeating the doubt only to a router's family, from a line that counts as queued. 26 of 4,800 stayed wrong.
- Leaving out swamped routers. A download of 0.029 E is enough to count as swamped.
- Having every faulty line do so, fast ones too. That mended it, but `lines-turn-lossy` answered 75% for 86%, and the real day among 200 97.7% for 99.5%. A fast line has time for its copies: none of 1,600 runs at 55% loss was wrong without it. The only omissions that it is known to stop are those of poor lines, which are [70](070-blurs.md).

**Cost.** Up to 16 packets a pass from each slow line. `lines-turn-lossy` answers 89.8% on its own 20 seeds.

**Test.** `TestARouterOnASlowLineThatCrashesAfterTheBlurIsNotLeftOut` in `mixing`.
