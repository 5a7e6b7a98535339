# A minority's own pass after a heal

**State: [a patch](patches/pass-after-a-heal.patch), not in the product.** **It can give [a wrong count](bugs/1621-pass-after-a-heal-omits-a-router.md).** And on shared machines it gains in only about half of the runs, and once cost the whole mesh an id.

**The problem.** A cut-off minority refused three ids after the cut and two at the heal. On 300 machines those five made the p99 age 64 s, where 60 is required.
Within a slot of the heal the larger side's winner floods the minority, whose routers are then out of every epoch that began in the cut.

| Option | Outcome |
| --- | --- |
| The third id after the cut | On paper only. At the worst phase the side is still in pieces in that epoch's first slots, and cannot show who was connected |
| Keep the old winner for up to E/4 | On paper only. It moves the two lost ids, and saves none |
| A second copy of the node, for which the cut goes on | On paper only. Every packet would need a side |
| One more pass of the minority's own | Built. It adds about 430 lines to `internal/protocol` |

## The rule

A minority is **settled** once its winner has been in office for two epochs. A router that passes from such a winner to that of a side of over half has **returned**.
Both show in the floods, so a router needs no memory of its side. Say that it met the new winner at index m of an epoch's 14 slots.

- The measure is the former winner's history up to m, and then the new one's. The usual verdict applies, so routers that returned two slots apart are not counted together.
- A candidate is issued for m from 4 to 9, which is one id at each phase. Routers take part for m from 3 to 11, so one that missed a flood or two is still counted or doubted. At half of the phases that makes one more pass, which gives nothing.
- The pass has a digest of its own, and so keeps apart as one with other questions does. The mixers of the minority's last answer serve again. Last words and canvasses go over the former links.
- The count must be 97% of the last one.
- Joiners hand in to the larger side, yet `joining` must have them all. So the answer waits for the larger side's result and takes that figure, if its bound is within 1% of the minority's count. A side of under about 5% of a large mesh therefore gains nothing.
- A router of an earlier release takes no part. Its former links know that from its beats, and leave the pass without a bound.

## What went wrong on the way

All with 48 s epochs and the real day's lines, a cut at 0.1, and heals spread from 3.0 to 3.5.

| Fault | Seen | Change |
| --- | --- | --- |
| The minority's last flood reaches a few routers of the larger side first, who took themselves for returned | A wrong count of the majority, in 1 run of 12 at 1,000 routers | A router must have had more slots under the former winner than under the new one |
| The flood that ends the cut carried the minority's hints, which lead nowhere for the others | The majority lost an id in 11 runs of 24, with up to 38 routers finding no mixer | Marking the minority's hints: 9 of 24. Also dropping them before that flood is passed on: 0 of 24 |
| One router in 71 made to act like an earlier release | 317 wrong answers and 5 overlooked in 10 runs without the objection | None with it |
| A pass with four mixers was repeated with three, and failed | Once, on shared machines | A router keeps the last full family. That run then had ten mixers, and still failed |

## Results

The rows are from successive versions of the patch, all after the first two changes above.

| Runs | Before | With the patch |
| --- | --- | --- |
| A tenth of 1,000, 24 phases, seeds from 45000, which guided it | Two ids running in 10 of 12 | In 2 of 24. The majority lost none at the heal |
| A region of 200, 15 phases, from 45300 | 144 answers missed a run; the majority lost 4 ids | 98; 4 ids; 2% more bytes |
| `region-cut`, 10,000 | Not run | One id lost at the heal |
| `random-cut`, 10,000 | Not run | Still two. The second was served, but not with every figure |
| 290 swarm scenarios with a long cut added, from 4700000 | 0 wrong, 79.6% answered | 0 wrong, 0 overlooked, 80.3% |
| 188 runs with faults and joins aimed at the heal | Not run | 0 wrong, 0 overlooked |
| 75 swarm scenarios from 4730000 | 0 wrong, 83.7% | 0 wrong, 83.8% |
| A tenth of 6,000 on shared machines, 15 runs from 45200, 45500 and 45600 | Only 45505 was run | No two ids running in 9 |
| A tenth of 4,000 on stalling machines, 8 runs from 45400 | 955 missed a run | 798; an id gained in 3, one of them by 95% of the side |
| `real-day` at 500 and `lanternmesh` at 300 | | The same reports |

## Left

- **The whole mesh lost the next id in seed 45505,** which it answers without the patch. The minority's pass had failed, and six of its routers then found no mixer. Not traced: the failed pass and its fetches may have spent their budget.
  To replay it, take 6,000 routers at `turn = 48` on 30 machines of 6,000 packets a second, spread 0.35, queues of 200 ms, and cut off machines 27 to 29 from 0.1 to 3.458.
- A minority whose winner changed in the cut's last two epochs gains nothing: about 1 run in 10. Nor does one that was cut off for under about 2.4 epochs, or an even half.
- The pass fails as any pass of a minority does, and also if the larger side's does. On stalling machines that is about half of the time.
- Returned routers do not carry the larger side's canvass in that pass.
- A router that starts just before the epoch, and has not found its side three slots later, would be missed. No run has shown it.

`TestAMinorityNeverRefusesTwoIdsRunningAtAHeal` in `internal/lab/sim` plays eight phases, of which seven failed before. `presence/former_test.go` has the rule's edges.
