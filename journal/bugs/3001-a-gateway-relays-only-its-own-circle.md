# 3001: a gateway passed on only its own circle, and a site was left out

Status: fixed.

**Found by** a model tracing the later pass of [730](730-large-site-left-out.md) that was wrong one time in 30. It was seen only in simulation.

**How it showed.** 40 routers of 100 were behind a gateway that reached 30 of the rest, with no loss. In seed 290028 the site served an exact 40 in its third pass. The rest took over that count, so eight passes later 60 was no fall, and they served it.
In seed 300007 the rest served 61 in the first pass, while the gateway was running.

**Cause.** A router passed up to twelve canvasses a pass on to its mixer. One of its own circle counts too, if its roster has other mixers. A gateway has many links, and those of its own group had used all twelve before the other group's canvass came. Its mixer never heard of a second circle.

**Fix.** The twelve are for each circle, with 24 in all. That alone made both seeds right.

**Cost.** Up to twelve more packets from a router that hears of two circles. It was not measured.

**Test.** `TestAGatewayPassesOnTheOtherCircleHoweverOftenItHasHeardOfItsOwn` in `internal/protocol/mixing`. One of its 16 seeds was wrong without the fix.
