# 2313: small real meshes answer less under faults than they did

Status: no longer shows. The two builds of the report were never played side by side.

**Found by** models that [recorded real processes](../last-check.md).

Under kills, pauses and cuts, meshes of 20 to 36 answered 94 to 98% at `6bc4af18`, and 82 to 83% at `00325a09`. The later runs had more faults, and nobody has played both builds side by side.

With the [mends of omissions](../choosing-among-mends.md#what-landed), one comparison gave 88.9% for 92.1%, and another 87.2% for both. Simulated homes recovered slowly in 29 of 373 scenarios, for 12, and in 15 of another 459 on both builds.

**Side by side,** on the same cores at the same time, four runs of `chaos` served 81 to 96% on `b1624841` and 95 to 98% after it, and homes recovered no more slowly ([the figures](../what-the-fixes-cost.md#two-questions-that-were-open)). The builds from before `b1624841` were not played again.
