# 1422: a sound router is left out after a region is cut off

Status: fixed. It gave a wrong count in two ids.

**Found by** a model measuring [the long list](../long-list.md): `region-cut` of the bad days with 3 epochs, `--epoch 48s --seed 36011`, at `c5666081`. The majority lacks router 8671, which is on a clean line behind NAT. Another model reproduced and traced it.

**The trace.** 36% are cut off at 2.2, with both of the router's links. From 2.27 it sends 21 probes, and none arrives. Its search then waits out the slot (`pauseAfter`). At 2.36, six of its next twelve are answered.
That one slot was dark, and marked because no link had vouched for it, so the router was out.

**Causes.** Both of our guesses were right.

- Its sweep began at 22 neighbouring contacts of the lost region. A welcome lists kin first and the rest in the table's order, so such runs are handed on. That region has 22% of the others' tables, not counting contacts of no known region. From one place in 14,000, the next 21 were all its own, where independence gives one in 10¹⁴.
- The mixers put the fall at 25%. By that, 22 probes in vain had a chance of 7 in 100,000 among 6,272 routers, and passed for proof.

**Fix.** [The firm proof](../firm-silence.md), which that build lacked. A slot is now dark only after 24 asks of the last routers that replied, so the search's luck is not enough. The runs were still in the tables at `7dd1ba56`, as often.

**Test.** `TestASlotInWhichASearchFindsNobodyIsNoProof` fails at `c5666081`.
