# 173: a restart of the scraped node inverted the region alert

Status: fixed.

**Found by** a second model testing the clients. In a cut, one failed scrape of the larger side fired the alert for its healthy regions.

**Cause.** The hold needed the node's present `tidepool_converged`.

**Fix.** The rule written for bug 39 allows two minutes without it.

**Test.** The case `gone` of `TestNoSmallerSideSpeaksWhileTheLargerRefuses` in `monitoring`.

**Cost.** Nothing measurable.
