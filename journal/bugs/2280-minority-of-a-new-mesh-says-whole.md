# 2280: a minority that was cut off before a mesh's first answer said whole

Status: fixed. `612102d` labeled it, and `b1624841` did so only after `found --expect`.

**Known from** [the project's own records](../stated-founding.md), where a model that listed the open bugs found it. The promise had been reworded, and the simulator always stated a size.

**Cause.** A side that had never been counted went by the routers that one member had heard from, which is far under half unless that member is a hub.

**Fix.** Members [number each other by their tags](../counting-before-the-first-count.md). The promise is as it was, and the simulator founds a mesh with no expected size.

**Tests.** `TestEveryMinorityOfANewMeshIsLabeled` and `TestAMinorityThatWasNeverCountedIsLabeled` in `sim`, which both failed before, and `TestBothSidesOfANewMeshAreLabeled` in `labeltest`.
On real processes, 13 of 30 said `whole` before and `partition` of 30 after.

**The fix caused another,** which the simulator's case `replays-fill-a-blackout` showed in 5 of 20 seeds. The routers that a majority had heard of stayed in its recent most after it was whole, and labeled 57 of 60 again. They are now forgotten then: `TestRoutersThatWereOnlyHeardOfAreForgottenOnceASideIsWhole` in `scope`.

**Cost.** Until the first answer a beat may carry up to about 500 bytes more. A simulated launch and one epoch of 2,000 routers took 9.9 s of CPU for 8.4, in one run of each.
