# 080: churn under the label is listed as a loss

Status: fixed. What is left: routers that only change their region are listed as a loss for a day.

**Found by** a model reviewing loosened tests ([replaced-tests](../replaced-tests.md)).

**Rate.** Always, once a region falls by 2% while the side says `partition`.

**Cause.** Counts cannot tell that from a second outage; see [40](040-losses-by-design.md).

**Tried.** Asking for three routers under the label too makes the former test pass, and that of [257](257-old-leaves-blamed.md). Seven others then fail: a region of 16 that loses one or two in an outage is no longer named. The answers are the same in both histories, so any threshold only chooses which to get wrong.

**Test.** `TestChurnUnderTheLabelIsNoLoss` in `internal/history` is the former test's history, expected to fail. The audit still does not check a history's earliest points.

## Later

The list now [states only counts](../losses-without-causes.md). The churned region is still listed, as a fall of 2 between its own two answers, and as part of no outage. The tests above gave way to the case of this number in `TestLosses`.
