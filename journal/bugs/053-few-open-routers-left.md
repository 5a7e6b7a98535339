# 053: a small mesh with NAT refuses after its open routers fail

Status: open, not tried.

**Found by** a model tracing the swarm ([addresses](../addresses.md)).

**Rate.** When two of five die, calm ids are refused long afterwards in 156 of 400 seeds, if half are behind a NAT that shows each peer another port. With the real day's NAT it is 5 of 400.

**Cause.** As traced earlier: a small mesh's probing keeps holes open, so a router behind NAT passes its reach check and mixes. These seeds were not traced.

**Test.** `TestOpenMissingAnswer/53-` in `internal/lab/sim`, expected to fail.
