# 053: a small mesh with NAT refuses after its open routers fail

Status: fixed.

**Found by** a model tracing the swarm ([addresses](../addresses.md)).

**Rate.** When two of five die, calm ids are refused long afterwards in 156 of 400 seeds, if half are behind a NAT that shows each peer another port. With the real day's NAT it is 5 of 400.

**Causes.** Most of it went with other changes, probably the hand-in that a link carries to a mixer. That left 17 seeds of 200, nearly all with one lost id.
In the one that was traced, the last open router took no turn: a reach check needs a third router that its link can dial. Two routers behind NAT volunteered at once, and could not meet.

**Fix.** A router that is linked to all of its side volunteers as if it were known to be open. With that, 17 of 200 became 0. It was not run on real processes.

**Test.** `TestNoCalmIDIsRefused/few-open-routers-left` in `internal/lab/sim`.
