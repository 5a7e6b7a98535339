# 024: two running routers that draw the same id count as one

Status: open, not tried.

**Found by** a model calculating ([platform-check](../platform-check.md)).

**Rate.** 4 in 10 million among 4 million routers, until either restarts. Given one id, two of eight made the count 7 in the first seed.

**Cause.** A mixer counts each id once, and ids have 64 bits.

**Test.** `TestOpenRoutersThatDrawOneIDAreBothCounted` in `internal/lab/sim`, expected to fail.
