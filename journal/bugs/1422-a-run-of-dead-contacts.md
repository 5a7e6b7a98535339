# 1422: a sound router is left out after a region is cut off

Status: fixed. It gave a wrong count in two ids.

**Found by** a model measuring [the long list](../long-list.md): `region-cut` of the bad days with 3 epochs, `--epoch 48s --seed 36011`, at `c5666081`. The majority lacks router 8671, which is on a clean line behind NAT. Another model reproduced and traced it.

**The trace.** 36% are cut off at 2.2, with both of the router's links. From 2.27 it sends 21 probes, and none arrives. Its search then waits out the slot (`pauseAfter`). At 2.36, six of its next twelve are answered.
That one slot was dark, and marked because no link had vouched for it, so the router was out.

**Causes.** Both of our guesses were right.

- Its sweep began at 22 neighbouring contacts of the lost region. A welcome lists kin first and the rest in the table's order, so such runs are handed on. That region has 22% of the others' tables, not counting contacts of no known region. From one place in 14,000, the next 21 were all its own, where independence gives one in 10¹⁴.
- The mixers put the fall at 25%. By that, 22 probes in vain had a chance of 7 in 100,000 among 6,272 routers, and passed for proof.

**Fix.** [The firm proof](../firm-silence.md), which that build lacked. A slot is now dark only after 24 asks of the last routers that replied, so the search's luck is not enough. The runs are still in the tables, as often.
Were the repliers a fair sample, this cut would take all 24 and both links of some router twice in 10⁸ times. We did not measure how fair they are.

**Tried and left out.** [A sweep that strides](../patches/sweep-strides.patch) through the table ends the runs. These are about 3,700 tables of seed 42000, at the cut.

| Share of places from which so many probes all go to that region | 3 | 6 | 9 | 15 | 21 |
| --- | --- | --- | --- | --- | --- |
| In the table's order | 3.9% | 1.4% | 0.6% | 0.1% | 8 in 100,000 |
| With the stride | 1.1% | 0.015% | 1 in a million | None | None |
| If independent | 1.0% | 0.010% | 1 in a million | 1 in 10¹⁰ | 1 in 10¹⁴ |

We expected fewer doubts. But in the cut's first id, seeds 42000 to 42003 had 25 for 7, and one lost that id. `ten-slow-and-lossy` answered 98.2%, for a floor of 99%, and `storm-2` of `TestTroubleDoesNotMultiply` failed. Both pass without the stride.
It redraws every run, so all of that may be luck. None of it was traced.

**Test.** `TestASlotInWhichASearchFindsNobodyIsNoProof` fails at `c5666081`.
