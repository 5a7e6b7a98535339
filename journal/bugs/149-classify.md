# 149: classify rounded inward, and used an expired value

Status: fixed.

**Found by** a model testing the clients. An exact 2/3 was printed as 66.7 to 66.7. With no operands, a value past its `max_age` decided the class.

**Cause.** `%.1f` rounds to nearest. The command had its own copy of the rule for which values count, without the dates.

**Fix.** Bounds are rounded outward. The command asks the node which values have lapsed, as the page does. The other printed bounds were read again, and already round outward.

**Test.** `TestClassifyRoundsOutwardAndSkipsExpiredValues` in `internal/cli`.

**Cost.** One more request.
