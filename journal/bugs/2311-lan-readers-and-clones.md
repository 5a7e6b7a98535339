# 2311: the LAN reads a router's record, and clones share secrets

Status: open, not tried.

**Found by** a model that listed what the project's own records admit.

- The OpenWrt package listens on the LAN, and reading needs no token.
- Copies of an image that was not [prepared](../../docs/operations.md#start-a-mesh) share one token.
- Nonces are drawn at each start, so copies of a running machine repeat them.

**Test.** None.
