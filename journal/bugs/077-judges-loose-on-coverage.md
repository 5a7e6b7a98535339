# 077: the judges are loose on coverage

Status: open, tried.

**Found by** a model reviewing the tests. [judges](../judges.md) has the background.

| What was loose | Now |
| --- | --- |
| The lab missed a chain of short cuts that lay mostly outside the epoch | It times cuts up to E/2 further off. It still leaves out one that divides a side |
| A stall excused any omission or refusal in the audit | A full run fails if some answer's figures are right only by a stall, or if stalls take over half of the calm ids |
| The audit asked for 97% on uneven lines | 99% |
| `eaac0a6` was unreviewed | A second model read it. It only adds a condition to an excuse, so it is stricter |
| A missing router can hide among hundreds of blurred ones | Open |

**Tried** on the audit's judge, with 21 answers that each lack one sure router among 100 to 800 blurred:

| Search | Convicted |
| --- | --- |
| As it is | 11 |
| Each region by itself first | 12 |
| A proof that not even parts of routers fit ([patch](../patches/judge-by-parts.patch)) | 12 |

Neither was kept. For one of those answers the search *found* a lawful set: a blurred router with a like record stands in, and every interval holds the truth. Numbers alone cannot convict that, and the rest may be the same.
The comparison's sketches were not looked at.

**Test.** `TestAChainOfShortCutsCountsWhereverMostOfItLies` and `TestARunMayNotPassByItsStallsAlone`. `TestAMissingRouterCannotHideAmongManyBlurredOnes` in `internal/lab/check` is expected to fail.
It concerns real processes; in the simulator a witness names the routers that an answer holds.

**Cost.** The full audit now fails on a machine that is too busy, where it used to pass.
