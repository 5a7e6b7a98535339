# 2900: a site that was behind a gateway makes a crash cost up to eight ids

Status: open, tried. It came with the fix of [730](730-large-site-left-out.md), and is the lesser bug: no answer is wrong.

**Found by** a model testing the last fixes, on 50 real processes, of which 18 spent about three epochs behind one gateway.

| Then | Ids that the rest refused | `fdfe50d1` |
| --- | --- | --- |
| All paths come back, 50 are counted, and 14 other routers crash | 3, 5, 5, 5 | 1, 1, 1, 1 |
| The gateway crashes | 8, 0, 8, 5, 7, 0 | Not run |

**Cause.** A router that has heard of two circles names the smaller for eight passes (`parting.go`), and each count that lacks about as many is refused. Nothing tells it that the site has rejoined or is gone.
An answer does not, since the groups are one circle whenever the gateway mixes. Without that rule, ten constructed seeds of each history refuse none of three ids. With it nine refuse all three.

**Tried.** [Forget the group](../patches/forget-a-rejoined-group.patch) once an answer has had it, and a later pass has lacked as many and shown no second circle. It does nothing for the gateway's crash, unless an answer came between.

| Seeds from 290000, in `mixing` | Now | With the patch |
| --- | --- | --- |
| The crash after a rejoin: refused ids of 30 | 27 | 9, one in each such run |
| The gateway of 40 beside 60 crashes in the 4th or 11th pass, or that of 11 beside 49 in the first: wrong of 90 | 1 | 1, the same |
| 40 beside 60 rejoin and part again. The gateway's canvasses are lost in one pass, and it crashes in the next: wrong of 16 | 1 | **5** |

The last row is why it is not applied: it trades refusals for wrong counts. Its first pass shows the mixers what a crash would, so any rule that forgets after one such pass should fail there too. The patch has that history as a test.
Of the two runs that are wrong without it, 290028 in the 11th pass was [3001](3001-a-gateway-relays-only-its-own-circle.md). Seed 290003 of that row was not traced.

**Tried next.** In a mesh of up to 640, a router that has heard of two circles [only goes on looking for a gateway](../patches/recall-prolongs-the-search.patch), as in [732](732-one-way-site-amid-loss.md), and names no group. Both expected failures then pass.
But with 40 beside 60 at 10% loss and the gateway's crash in the seventh pass, 1 run of 16 from seed 303000 was wrong, for none. That is little evidence, but a search amid loss can fail where a recalled group cannot, so it is not applied.

**Not tried.** Forgetting after two such passes, which only asks for one more lost canvass. Telling the missing routers from the site's by name, which a canvass does not carry.

**Tests.** `TestOpenACrashAfterASiteHasRejoinedCostsAtMostTwoIDs` and `TestOpenTheCrashOfAGatewayCostsAtMostTwoIDs` in `internal/protocol/mixing` are expected to fail.
