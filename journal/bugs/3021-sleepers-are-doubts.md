# 3021: routers that keep sleeping through slots withhold the figures of the rest

Status: open. It is the price of [920](920-three-left-out-in-a-starved-reboot-wave.md): those ids used to be served without the sleepers.

**Found by** the model that fixed [3020](3020-a-few-stalls-silence-a-mesh-with-churn.md), in the simulator.

**How it shows.** On the real day among 1,000, a random 2% stand still for 0.18 E in each half epoch. No id has all its figures, in four seeds.

**Cause.** A router that has slept through two slots cannot show that no cut of over E/4 lay around them, and often not after one. So it cannot be counted, and where many have stalled it is a doubt. Each pass had 10 to 21, which is too many for the small regions' fractions.

**Not built.** Timing the round trips before and after a sleep would count some. But the last may lie a slot before it, so that proves nothing for pauses of over E/6.

**Test.** `TestOpenRoutersThatKeepSleepingThroughSlotsDoNotSilenceTheRest` in `mixing` is expected to fail.
