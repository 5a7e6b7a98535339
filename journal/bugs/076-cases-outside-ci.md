# 076: failing cases were outside CI, and others pass by their seed or a low floor

Status: open, tried.

**Found by** a model reviewing loosened tests ([last-causes](../last-causes.md)).

**Fix.** All seven files run in CI. Five are expected to fail ([45](045-ten-bad-routers.md) to [48](048-too-many-nodes-a-core.md), [54](054-slow-recovery-in-tiny-meshes.md)). `slow-to-find-its-side` is an ordinary case, with 0 of 40 seeds wrong. So is `nat-95`: about one launch in 30 loses an id, which meets its floor on average, so `TestALaunchWithNearlyAllBehindNAT` holds the median of five to it.

**Left.** [49](049-overload-does-not-drain.md), [51](051-joiners-meet-a-member-briefly.md) and [52](052-fast-clock-among-few.md) have their own tests. The cases that have only the default floor of 0.25 got no stricter one: `TestOpenEveryCaseHasAFloorOfItsOwn` in `internal/lab/sim` counts them, and is expected to fail.
