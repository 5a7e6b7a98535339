# 115: expired values were counted, if they were set while cut off or by `--record`
Status: fixed.

**Found by** models testing the operator's tools and the disk. A value set on a router without a link was dated at the heal, and counted at twice its `max_age`. A first record got no date until a revision gave its field a `max_age`, and then counted for that long again.

**Cause.** An undated value did not age, and was stamped with the time of stamping.

**Fix.** Every value ages from its write, with or without a link or a `max_age`: see [the ages of values](../ages-of-values.md). The date follows from the age, once the router has met its mesh.

**Test.** `TestAValueAgesOnARouterWithoutALink`. Both reproductions pass on real processes.

**Cost.** None beyond that of [114](114-values-dated-1970.md). A value that 3d43e06 left undated ages from the upgrade, since nothing says when it was set.
