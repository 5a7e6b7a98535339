# 040: an outage of over half is remembered without its regions

Status: open, not tried.

**Found by** a model reviewing the history. While it lasts the regions are named. Afterwards only "this router reached 20 of the usual 48" remains. Churn of 2% under the label is also listed as a loss, and a latecomer cannot place a partial one; docs/api.md states both.

**Cause.** From a side of under half, the router's own cut looks the same.

**Fix.** None yet. Routers that return as `joining` have restarted, which would tell a power cut from a cut, if the answers that show it are not refused.

**Test.** `TestAnOutageOfOverHalfKeepsItsRegions` in `internal/history`, expected to fail.

**Cost.** None.
