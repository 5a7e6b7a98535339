# 284: a restart inverted the region alert after accept-losses

Status: fixed.

**Found by** a model testing the later fixes of the clients. The larger side said `whole` across a standing cut, and its scraped node was down for 3 s.

**Cause.** The fix of bug 268 held only a count that was itself labeled.

**Fix.** The count is held if any scraped side was labeled when the node went.

**Test.** The case `gone` of `TestNoSmallerSideSpeaksWhileTheLargerRefuses` in `monitoring`.

**Cost.** Nothing measurable.
