# 257: a router that was away lists polite leaves beside an outage

Status: open, tried.

**Found by** a model testing the fixes of the label and the history. While it was cut off, two left east and three joined west, and then west failed. It listed both regions.

**Cause.** Gains in the region that then failed cannot be seen. The router's answers are the same as if east had lost two in the outage.

**Fix.** None is possible from its own answers; it would have to ask its peers. The loss is `undated`, and every text now words it as "2 fewer" than at a stated time, which is true.

**Test.** `TestLeavesThatARouterMissedAreNoLoss` in `internal/history`, expected to fail.

**Cost.** Nothing measurable.
