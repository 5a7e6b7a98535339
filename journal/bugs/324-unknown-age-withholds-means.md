# 324: one router of unknown age had a small mesh's means refused for days
Status: fixed.

**Found by** a model testing the operator's tools. A router was started on a bench with `--record`, switched off, and booted among 20. The means were served in 0 of 210 answers. One reboot in a mesh with no set clock did the same.

**Cause.** The first form of [unsure values](../ages-of-values.md) doubted every age that nothing had measured. That mended bugs 188 and 263, and gave one sound router a veto.

**Fix.** Only a fault of the mesh's time makes a value unsure. One that no mesh has dated counts by its uptime. The first form of this listed the faults, and missed bugs 334 to 336.

**Tests.** `TestAValueThatNoMeshHasDatedAgesWhileItsRouterIsOff` and `TestAgesHoldThroughRandomLives`. Both cases pass on real processes.

**Cost.** Bugs 188 and 263 stay open.
