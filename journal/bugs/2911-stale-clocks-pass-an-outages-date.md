# 2911: a joiner redates an outage if stale clocks have passed its date again

Status: fixed.

**Found by** the model that fixed [2910](2910-a-joiner-redates-an-outage.md), by reasoning.

**Cause.** All boot with stale clocks, which run past the saved date of an open outage before a router joins. That date then lies within the peer's unbroken answers, so the joiner is sure of it and moves it when the clocks are set. Its peers can take that date.

**Fix.** An account lists those of its times that lie within its unbroken answers and are unsure all the same. The joiner spares them at a leap, as its peer does, and tells the next joiner.

**Test.** `TestAJoinerKeepsADateThatStaleClocksHavePassedAgain` in `internal/history` fails without it. On real processes a joiner and its peer dated an outage an hour late before, and keep its date now, in one run each.

**Cost.** About five bytes for each such time, at the end of the reply, where `b1624841` ignores them. Other replies are unchanged.
