# 892: a counted router says that the answer does not cover it

Status: fixed.

**Found by** the last comparison on new seeds: the real day with 10,000 routers, `--epoch 40s --seed 9301`. One reply of that run was wrong, and one in each of three bad days, which share its first two epochs. The figures and the label were right. Seeds 8100, 8101 and 9300 had none, and nor had 100,000 routers.

**Cause,** by reading. A router that loses 68% sent its record just before a blackout, and was counted without getting the acknowledgement. It judges its own history again when the result comes, which then said *out*. Why the two verdicts differed was not traced.
This is the kind of fault that [the first draft](../back-from-a-blackout.md) had; leaving out the last slot mended those seeds, and not the kind.

**The fix** has a router that sent its record refuse, unless a mixer turned that down. Seed 9301 is then right, and its p99 age 28.5 s for 26.8. On the new seeds 10500 and 10501 no day of the scorecard was wrong, and the p99 was 33 s. Nor was any of 3,003 epochs of the swarm.

**Test.** `TestARouterWhoseRecordMayBeCountedDoesNotCallItselfUncovered` in `presence`.
