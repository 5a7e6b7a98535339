# 040: an outage of over half is remembered without its regions

Status: fixed.

**Found by** a model reviewing the history. While it lasts the regions are named. Afterwards only "this router reached 20 of the usual 48" remains. Churn under the label is [80](080-churn-under-the-label.md). A latecomer that cannot place a partial loss says so, as `unplaced`.

**Cause.** From a side of under half, the router's own cut looks the same.

**Fix.** Routers that return as `joining` have just started, which tells a power cut from a cut. If they account for the whole step back to half, the losses are kept. Otherwise, or if the answers that would show it were refused, the router still says only that it was on a small side.

**Test.** `TestAnOutageOfOverHalfKeepsItsRegions` and `TestAFewJoinersDoNotMakeOwnCutAnOutage` in `internal/history`.

**Cost.** None.

## Later

That inference [is gone](../losses-without-causes.md). What any minority saw is kept as `out_of_reach`: "a minority is back" in `TestLosses`.
