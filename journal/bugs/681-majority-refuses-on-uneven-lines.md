# 681: during a long cut, a side on uneven lines refuses calm ids

Status: open, tried.

**Found by** a model running the audit's `uneven-changes`: a side of 40 said that too many routers had failed, over two epochs after the cut. Of 360 simulated ids in a mesh of 60, `3d43e06` refused 2.

**Cause.** In 12 of 13 traced ids, [a wary pass](../wary-passes.md) doubted a router that was rightly out, since the missing might explain its silence.

- On a majority that is a router on a very poor line. It shows only 0 to 8 probes in vain, too few to prove anything. The wariness lasts for five ids, since the second answer dates the same fall again.
- On a minority it is any router with a blackout, since most of its probes go to the missing. That lasts until the eighth id after the cut, or for four more after a first answer. Sides of 130 to 250 in a mesh of 900 refused 8 of their 10 wary ids.

**Fix, in part.** If a side has answered twice with about the present count, the missing had gone before the epoch began. A router that has had that side's winner since has ended its search, so they explain no later silence. A last word now carries the history that shows this.
The old rule stays after a rise or a further fall, in a shaken pass, across a change of winner, where the judge missed beats, and on a side of under 16. So a router is out only by the evidence that would do on a side without a fresh fall.

| Workload | Before | After |
| --- | --- | --- |
| A mesh of 60: ids refused by a side, 30 seeds that guided the fix | 17 of 360 | 11 |
| The same, 50 new seeds from 5001, epochs that end at 2.5 to 5 | 51 of 300 | 40, and 26 after a redraw |
| A mesh of 500, 19% cut off: the majority's third to fifth ids | 8 of 30 | 2 |
| `blackouts-long-after-a-fall`: seeds that refuse | 28 of 40 | 2 |
| 241 swarm scenarios from 7520000: wrong, overlooked | 0, 0 | 0, 0 |
| 160 runs with further crashes, repeated cuts and up to 93% NAT: the same | 0, 0 | 0, 0 |

The answered share was the same in the last two rows, so the rule seldom decided anything there.

**Left.** The rule needs two answers, which the same poor line can prevent. On real processes `uneven-changes` still failed under seed 376622985, in the third id after the cut, which had only one answer before it. `large-cuts` was not run again. Its minorities would still fail it.
A silence that is under way as the history begins is still doubted.

**Rejected.** Dating a minority's cut by its mixers' links. With no count to compare with, a second fall of a quarter would go unseen, and a router that lost its links in it could be left out.

**Wrong guesses.** I expected many doubts on a majority. It is mostly one, and minorities fare worse.

**Cost.** 4 to 56 bytes in the last word of a silent router.

**Test.** `TestAnsweredShare/blackouts-long-after-a-fall` in `internal/lab/sim`. `TestOpenMissingAnswer/681-` is expected to fail.

**Since then** the rule of two answers has given way to [falls by slot](../falls-by-slot.md). The mesh of 60 still shows it, in its seventh seed; that was not traced.

With the mends of [41](041-ordinary-day-refusals.md) and those that landed beside them, 20 seeds from 57000 answer 94.7% for 91.5%, and three still show it. The one that was read had a router whose line is both very slow and lossy in doubt.
