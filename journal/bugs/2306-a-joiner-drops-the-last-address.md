# 2306: a joiner counts only itself after most routers have left

Status: open, tried.

**Found by** the swarm, as `swarm:8000000022143`, and traced by a model.

A joiner behind a gateway serves a count of 1 for 25, and the others leave it out. 5 of 200 seeds of that scenario are wrong, before and after the [mends of omissions](../choosing-among-mends.md#what-landed).

**Cause,** in the one seed that was traced. Gateways' ports gave the joiner 149 contacts in a mesh of 48, so `describeSide` took the mesh for large, and `Sampler.OnBeat` ignored news. Ten beats brought it the address of the surviving hub, and it dropped each.

**Tried.** Always taking news mends that seed and leaves the rate as it was. Four of the seeds that are then wrong omit one router, and were not traced.

**A like case.** In `swarm:2000007712001`, seven joiners outlive everyone else, and four count only each other, in about a tenth of 200 seeds. No packet passes between the two groups. The checker credits an open router with every address that a packet's sender knew, so it convicts. Crediting only the addresses that were sent clears those seeds, but would also excuse a protocol that passes on too few, so it was not taken.

So it is in `swarm:2000022810104`, in all of 20 seeds and at `b1624841` too: 200 routers crash 0.14 s after 80 have joined, and up to 12 of those are never sent a live address. Crediting only what was sent clears three seeds of four; the fourth was not traced.

**Test.** `TestOpenJoinersThatOutliveTheMeshAreAllCounted` in `swarm` is expected to fail, for that last case. `tidepool-lab sim swarm:8000000022143 --seeds 200` gives the rate.
