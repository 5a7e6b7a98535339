# 772: a router that was cut off joined two outages into one

Status: fixed.

**Found by** a model testing the clients. West came back and failed again while a router was cut off. That router listed one outage of 3 minutes, and its neighbour two of 30 s. So does 3d43e06.

**Cause.** An unchanged label was taken for an unchanged outage. But any missing router keeps the label on, this one included.

**Fix.** A loss that the router has not seen for over four epochs, for whatever reason, becomes `undated`: "6 fewer than the 6 at 14:29". If the label did end in between, the first outage was said to have lasted until now, "when 6 had not come back". Its end is now a range.

**Test.** `TestARouterThatWasCutOffJoinsNoTwoOutages` and `TestALossKeepsItsDateForFourEpochsUnseen` in `internal/history`. `TestLossesStateOnlyWhatHappened` now draws own cuts, and checks that a dated loss spans no long return; it fails without either part. One older expectation is [replaced](../replaced-tests.md).

**On the way.** Closing the loss at each gap would state an end that may not have been. Of 8,000 histories, three fail the property's older check of a fall's time (seeds 268, 2202 and 3843). In the two that were read, a second fall during or just after a gap shares the label's date, which is then up to five epochs early, where the test allows four. That rule is unchanged.

**Cost.** A router that was away, or refused for over four epochs, gives no start or length for an outage that did last. It still gives the time of the region's last full count, and the label's time.

**The fix caused another,** which a model testing it found. A later label was taken to show a return, though `accept-losses` may have ended the first. It no longer is if its usual count is smaller (`TestALaterLabelOfASmallerMeshShowsNoReturn`).

## Later

The tests are now cases of `TestLosses`, and a peer's list restores the date.
