# 2313: small real meshes answer less under faults than they did

Status: open, not traced.

**Found by** models that [recorded real processes](../last-check.md).

Under kills, pauses and cuts, meshes of 20 to 36 answered 94 to 98% at `6bc4af18`, and 82 to 83% at `00325a09`. The later runs had more faults, and nobody has played both builds side by side.

With the [mends of omissions](../choosing-among-mends.md#what-landed), one comparison gave 88.9% for 92.1%, and another 87.2% for both. Simulated homes recovered slowly in 29 of 373 scenarios, for 12, and in 15 of another 459 on both builds.

**Test.** None.
