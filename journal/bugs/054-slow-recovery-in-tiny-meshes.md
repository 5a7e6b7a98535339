# 054: a tiny mesh can take over two epochs to answer again

Status: open, not tried.

**Found by** a model tracing the swarm ([slow-recoveries](../slow-recoveries.md)).

**Rate.** 6 of 1,000 seeds with paused go-betweens, and 4 of 500 of `stale-contacts-on-disk`.

**Cause.** A router behind NAT is never told of a live one, or a mixer is hidden.

Shortly before `59a2188` it was 13 of 1,500. Of six traces that were skimmed, five showed a line that still lost packets or held them for up to 1.7 s, among only two or three routers.
In the sixth a last survivor said that it was overloaded. No fix was tried for either.

**Test.** `TestOpenMissingAnswer/54-` in `internal/lab/sim`, expected to fail.
