# 801: records are counted twice or left out where routers share an address

Status: fixed.

**Found by** a model testing homes behind NAT, on real processes.

**How it showed.** With no fault, 25 routers behind masquerading gateways served exact counts of up to 30, or lacked one. With every LAN numbered alike, 11 of 39 first answers were wrong.

**Cause.** One address can be two routers, and grants, records and receipts went to addresses.

**Fix.** They are sealed for one process, as are wills and all other acknowledgements, and executors count by their place. [shared-addresses](../shared-addresses.md) has the options and the figures.

**Tests.** `shared_address_test.go` and `TestAWatchCountsRoutersNotAddresses` in `internal/protocol/mixing`, `TestReceiptsCountByExecutorNotByAddress`, `TestADetourLeadsToARouterNotToAnAddress`, and the scenarios `homes-*`.
