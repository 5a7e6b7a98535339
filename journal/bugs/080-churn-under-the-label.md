# 080: churn under the label is listed as a loss

Status: open, not tried.

**Found by** a model reviewing loosened tests ([replaced-tests](../replaced-tests.md)).

**Rate.** Always, once a region falls by 2% while the side says `partition`.

**Cause.** Counts cannot tell that from a second outage; see [40](040-losses-by-design.md).

**Test.** `TestChurnUnderTheLabelIsNoLoss` in `internal/history` is the former test's history, expected to fail. The audit still does not check a history's earliest points.
