# 2911: a joiner redates an outage if stale clocks have passed its date again

Status: open.

**Found by** the model that fixed [2910](2910-a-joiner-redates-an-outage.md), by reasoning. It has not been run on real processes.

**Cause.** All boot with stale clocks, which run past the saved date of an open outage before a router joins. That date then lies within the peer's unbroken answers, so the joiner is sure of it and moves it when the clocks are set. Its peers can take that date.

**Left to try.** An account could say which of its times are unsure. That changes a packet.

**Test.** `TestOpenAJoinerKeepsADateThatStaleClocksHavePassedAgain` in `internal/history` is expected to fail.
