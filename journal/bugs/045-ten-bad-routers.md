# 045: ten slow and lossy routers cost the others answers

Status: fixed.

**Found by** a model testing promise 6 ([left-out](../left-out.md)). The other 990 answered 91.6% of 203 ids, where the promise is 99%.

**Cause.** Each lost id that was traced had a standing doubt of one of the ten.

- It missed a slot's flood. A slow line asked only once or twice in a slot, with rationed beats, and one that was lossy but not slow just then did not seek at all. Its own winner bore the mark of a one-way cut, so its judge doubted it for two ids.
- Its record was counted, but its line lost the receipts or the withdrawal, so its own doubt stood.

**Fix.** While no link has named a winner, a slow or lossy line asks four links and four strangers, four times a slot. A mixer that has given a receipt settles the router's doubt among the mixers. What is left is [listed](../cheap-doubts.md), which has each part's gain.

**Rate.** The others answer 99.75% of 406 ids, on 14 new seeds from 11. That was before the fix of 338, which lists fewer doubts. The promise's limits on age and traffic were not compared with a control.

**Test.** `TestAnsweredShare/ten-slow` in `internal/lab/sim`, `TestWhoSeeksTheWinner` in `presence`, `TestADoubtWhoseReceiptsAreLostCostsNoAnswer` in `mixing`. It was not run on real processes.

**Cost.** Up to 40 small packets in a slot without a winner, on such a line only, and none where its links are slow too. The scenario's traffic is the same, 291 B/s for 292. `overload-passes` failed 1 of 7 seeds with the seeking and 3 without.
