# 303: two outvoted routers that were cut off together leapt to a wrong clock
Status: fixed.

**Found by** a model testing the mesh. 3d43e06 did not have it. Of 8 routers, two had clocks that were days slow, or one had and the other's was unset. Cut off together, they served ids dated days off, and at the heal all 8 refused an id.

**Cause.** Only its owner knew that a clock was outvoted. The peer still counted it, and since the [ballot](../steering-and-leaping.md) one clock and one router outweigh two routers.

**Fix.** A `Welcome` says that its clock is outvoted. A router with fewer than five votes counts such clocks only for a time that some other clock shows too. Five is the quorum at which its own outvoted clock counts again. Since [306](306-right-clocks-stay-outvoted.md), three that agree count too.

| Considered | Why not (by reasoning) |
| --- | --- |
| An outvoted clock gives no vote | Where a mesh is on a wrong time and its clocks are set one by one, each is outvoted in turn, and their majority would never show |
| The sender withholds it while it has few votes itself | The same, for routers behind NAT, which may always have few |
| Leaving such clocks out of steering too | A fast router can drag mesh time until all the right clocks seem outvoted, and they must draw it back |

**Not changed.** Six or more routers that are cut off together judge their clocks anew. Three or more whose clocks are out by less than an epoch may slew to them. A pair whose wrong clocks no quorum has judged still leaps. Each of these follows the median of its side's clocks, and holding it back would be bug 306. What their return cost the others was [421](421-return-on-another-time.md).

**Tests.** The case `outvoted-pair-cut-off` answers 76.3% without the fix and 93.4% with it, over 100 seeds. `TestOutvotedClocksOfPeersNeedAThirdOrAnotherClock` has the rule's edges. All three forms pass on real processes, and so do the reproductions of 120 to 123, 195 and 197.

**Cost.** No bytes: the flags were full, so an outvoted clock is sent as a lead without the flag for having a clock. The fixed example of a `Welcome` had just that, which no router sent; it keeps its bytes and now reads as outvoted.
