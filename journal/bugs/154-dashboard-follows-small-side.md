# 154: the dashboard followed the small side while the large one refused

Status: fixed.

**Found by** a model testing the clients. In a cut of 12 and 4, a few refusals on the larger side made the panels show 4 routers.

**Cause.** The panels took the largest count that was being served at that moment.

**Fix.** They leave out a labeled side that is smaller than `tidepool:largest_side:low`, the rule that the region alert goes by. Without `alerts.yml` they work as before.

**Test.** `TestNoSmallerSideSpeaksWhileTheLargerRefuses` in `monitoring`.

**On the way.** Only labeled sides are left out: otherwise one refusing node would blank the panels whenever churn took a router.

**Cost.** The panels can be blank for up to eight epochs in a cut.
