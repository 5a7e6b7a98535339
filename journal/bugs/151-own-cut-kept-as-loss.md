# 151: a router's own cut was kept as the other region's loss

Status: fixed.

**Found by** a model testing the clients. The smaller of two regions was cut off. Afterwards its routers listed an outage of the larger.

**Cause.** A small side's view was discarded only if several regions seemed hit.

**Fix.** It always is. From a side of under half, a cut and an outage of the rest look the same.

**Test.** `TestACutOfTheSmallerOfTwoRegionsIsNoLossOfTheLarger` in `internal/history`. It replaces a test that fed the same answers and demanded the false loss.

**On the way.** Discarding only when one region is spared would have left the bug for a side of two small regions.

**Cost.** A true outage of one large region is named only while it lasts: [bug 40](040-losses-by-design.md).
