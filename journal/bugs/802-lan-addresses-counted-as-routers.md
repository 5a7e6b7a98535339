# 802: a complete new mesh said partition where routers masquerade for others

Status: fixed.

**Found by** a model testing homes behind NAT. 24 routers said `partition` of 39 to 55 in 33 of 45 launches.

**Cause.** A side that had never been counted took its contacts for routers. Private addresses and ports that a gateway had drawn were among them, and silent. This is from reading the code; it was not traced.

**Fix.** Only tags are counted. See [stated-founding](../stated-founding.md).

**Test.** `TestARouterThatMovesBeforeTheFirstAnswerIsHeardOfOnce` in `internal/protocol/labeltest`. The finder's script passes on real processes.
