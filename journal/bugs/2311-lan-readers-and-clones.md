# 2311: the LAN reads a router's record, and clones share secrets

Status: open. Each part was worked through on paper, and two have a fix left to try.

**Found by** a model that listed what the project's own records admit.

- The OpenWrt package listens on the LAN, and reading needs no token.
- Copies of an image that was not [prepared](../../docs/operations.md#start-a-mesh) share one token.
- Nonces are drawn at each start, so copies of a running machine repeat them.

| Part | Why it stays |
| --- | --- |
| The LAN | The page is there for the household, and shows its own line against the mesh's. A token would have to be typed into each browser, and would cross the LAN in clear text. Removing the section `page` from the service's options closes it |
| The token | Such a copy is the same folder on other hardware, and so is a router that was replaced from its backup, which must keep its token. It is good only on a router's own loopback unless the operator opens that port |
| The nonces | Both copies have the same memory, so only fresh chance in each packet could part them. The short header has 20 bits for that, which its counter needs to tell repeats, and a longer one is another packet format. The copies also share their id, which is [24](024-two-routers-one-id.md) |

**Tests.** `TestOpenTheLANCannotReadARoutersRecord` in `internal/api`, `TestOpenACopyOfAnUnpreparedImageHasATokenOfItsOwn` in `internal/store` and `TestOpenCopiesOfARunningMachineRepeatNoNonce` in `internal/envelope` are expected to fail.

**Left to try,** by a second model's reading. A copy that [learns that it is one](135-clones-make-up-minority.md#copies-that-keep-their-token) could draw a new token. A process could draw new nonces after a resume or a jump of its clock.
