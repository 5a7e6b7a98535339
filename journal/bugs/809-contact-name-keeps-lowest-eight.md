# 809: a router never joins if a contact's name has over eight addresses

Status: fixed.

**Found by** a model testing homes behind NAT, on real processes.

**How it showed.** A name stood for eight hubs with IPv4 and IPv6. A router with only IPv6 never joined.

**Cause.** The node kept a name's lowest eight addresses, so that a name server's rotation would change nothing. IPv4 sorts first. Had the lowest eight been dead, no router would have joined.

**Fix.** Up to eight of each family, drawn at random. A member keeps its draw; a router that has no mesh draws again at each look-up. Using all addresses was not tried: a joiner probes every seed in every round, and a name can have thousands.

**Test.** `TestEveryAddressOfALargeNameGetsItsTurn` in `internal/daemon`. On real processes that router now joins within a second.
