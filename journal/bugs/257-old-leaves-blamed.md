# 257: a router that was away lists polite leaves beside an outage

Status: fixed.

**Found by** a model testing the fixes of the label and the history. While it was cut off, two left east and three joined west, and then west failed. It listed both regions.

**Cause.** Gains in the region that then failed cannot be seen. The router's answers are the same as if east had lost two in the outage.

**Fix.** None is possible from its own answers; it would have to ask its peers. The loss is `undated`, and every text now words it as "2 fewer" than at a stated time, which is true.

**Test.** `TestLeavesThatARouterMissedAreNoLoss` in `internal/history`, expected to fail.

**Cost.** Nothing measurable.

## Later

The list now [states only counts](../losses-without-causes.md). The two regions are listed as falls between the answers on either side of the gap, and a peer's list then replaces them (`TestARouterThatMissedAnswersGetsItsPeersLosses`). The tests above gave way to the case of this number in `TestLosses`.
