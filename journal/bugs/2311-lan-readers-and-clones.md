# 2311: the LAN reads a router's record, and clones share secrets

Status: open. A fix was tried for each part, and none was kept.

**Found by** a model that listed what the project's own records admit.

- The OpenWrt package listens on the LAN, and reading needs no token.
- Copies of an image that was not [prepared](../../docs/operations.md#start-a-mesh) share one token.
- Nonces are drawn at each start, so copies of a running machine repeat them.

**The LAN.** Closing `GET /v1/record` on the read-only listener works, and removes a feature: the API's manual gives that call to anyone, and the page shows the household's line from it. A token would cross the LAN in clear text. Removing the section `page` from the service's options closes the listener.

**The token** ([patch](../patches/a-copy-draws-a-token.patch)). A router that a link calls [a copy](135-clones-make-up-minority.md) draws a new one. Each history ran twice on real processes:

| History | Outcome |
| --- | --- |
| Three copies start beside the original | Each gets its own, as wanted |
| The original restarts while a copy runs | The original loses its token, and the copy keeps it |
| A replacement starts from a copy of the folder before the old router is switched off | The replacement loses its token |

A link knows only which process began later. In the last two, every program that was given the token would be refused from then on, and a backup promises to bring it back. The image's token also stays good on one router.

**The nonces** ([patch](../patches/a-counter-for-each-period.patch)). A resume need not show on any clock, so the patch draws the short counter anew in each half epoch. Two copies of one sealer each sent 240 packets a period to one peer, 100 times over 100 periods:

| Repeated nonces | Without | With |
| --- | --- | --- |
| In the period of the copy | All | All |
| In the later ones | All | 494 of 2,376,000 |

That is fewer, but they go on, since the header has only 20 bits to draw. And after the time goes back, every packet would need the long form until it has caught up. A seal that survives a repeat is another packet format, which `b1624841` cannot open.

**Tests.** `TestOpenTheLANCannotReadARoutersRecord` in `internal/api`, `TestOpenACopyOfAnUnpreparedImageHasATokenOfItsOwn` in `internal/store` and `TestOpenCopiesOfARunningMachineRepeatNoNonce` in `internal/envelope` are expected to fail.
