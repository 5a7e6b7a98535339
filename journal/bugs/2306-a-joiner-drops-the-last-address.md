# 2306: a joiner counts only itself after most routers have left

Status: three causes are fixed, the last being [2721](2721-a-joiner-drops-the-mixers-it-met.md). What is left is a limit: a joiner that was never sent the address of a router that lasts, which the checker convicts.

**Found by** the swarm, as `swarm:8000000022143`, and traced by a model.

A joiner behind a gateway serves a count of 1 for 25, and the others leave it out. 5 of 200 seeds of that scenario are wrong, before and after the [mends of omissions](../choosing-among-mends.md#what-landed).

**Cause,** in the one seed that was traced. Gateways' ports gave the joiner 149 contacts in a mesh of 48, so `describeSide` took the mesh for large, and `Sampler.OnBeat` ignored news. Ten beats brought it the address of the surviving hub, and it dropped each.

**Tried.** Always taking news mends that seed and leaves the rate as it was. Four of the seeds that are then wrong omit one router, and were not traced.

**A like case.** In `swarm:2000007712001`, seven joiners outlive everyone else, and four count only each other, in about a tenth of 200 seeds. No packet passes between the two groups. The checker credits an open router with every address that a packet's sender knew, so it convicts. Crediting only the addresses that were sent clears those seeds, but would also excuse a protocol that passes on too few, so it was not taken.

So it is in `swarm:2000022810104`, in all of 20 seeds and at `b1624841` too: 200 routers crash 0.14 s after 80 have joined, and up to 12 of those are never sent a live address. Crediting only what was sent clears three seeds of four; the fourth was not traced.

## What was fixed

| Cause | Fix | Outcome |
| --- | --- | --- |
| Joiners that had lost the mesh refused, as they should. When it came back during their pass they were no longer orphans, and issued their own count for the epoch that had ended | An epoch in whose last three slots a router was orphaned stays refused by it | `swarm:2000007712001` had 13 wrong seeds of 100. Those 13 are right, with no packet changed before the candidate |
| A joiner dropped addresses that it was told: news if its table seemed large, and the mixers of its hints | It keeps both | Shown by construction. No rate has moved: `swarm:3401794` is wrong in 2 of 100 seeds with hints kept or not |

So `swarm:2000007712001` was the protocol's fault in the one seed that was traced, and not the checker's.
Keeping hints in a mesh that has no count yet was tried and dropped. Many who mix then cannot be dialled, and `homes-keep-ports` answered 98.3% for 99.4% on 24 seeds.

## What is left

In `swarm:2000022810104` the left-out joiners get one reply, which names only routers that crash 0.14 s later. No survivor has heard of them. Had they crashed too, each survivor would get the same packets, so no rule can tell the two histories apart.
A longer first reply would not help there: the only routers that last are other joiners, none of which is yet known to be reachable.
`swarm:8000000022143` still had 2 wrong seeds of 200 before the second fix. In each, all that one router exchanged packets with had gone. Since then 150 seeds from 5500000 had none.

**Tests.** `TestAnOrphanBelievesNoCountOfAnEpochThatEndedBeforeItFoundTheMesh` in `protocol` and `TestAJoinerKeepsEachAddressThatItIsTold` in `sampling`. `TestOpenJoinersThatOutliveTheMeshAreAllCounted` in `swarm` is expected to fail. None of this ran on real processes.
