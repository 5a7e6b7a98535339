# 2562: a mixer that died in mid-pass let new routers make up a half

Status: fixed. A candidate of `b1624841` can still have that release's error: see [2320](2320-upgrades-split-a-mesh-or-skip-guards.md).

**Found by** a model running the swarm, in `swarm:5600165`. Seven of 12 were wiped. Amid loss a mixer's estate was inherited, the pass found 5 new routers among 11 where there were 6, and the side said `whole` for good.

**Cause.** The number of new routers is mixed with the tally. A bequest gave the heir all of a line but that, since no bound rests on it. The label does.

| Option | Outcome |
| --- | --- |
| A minority stays one in any pass with an heir | Not built. In a large mesh most passes have one |
| **A bequest carries that share too** | Taken |

**Test.** `TestAMixerThatDiesInMidPassHidesNoNewRouter` in `labeltest`, of whose 20 runs 13 failed before. The seed is right now, with the same numbers of answers and packets. It was not shown on real processes.

**Cost.** About ten bytes in a bequest whose line held new routers.

## Beside the former release

Its bequests lack that share, and its heirs ignore it. Only a pass that is tried again takes its number from an heir, so one such pass now ends no minority: the answer before must have shown the half too.
That can delay `whole` by one id. `TestNewRoutersThatAnHeirOverlooksMakeUpNoHalf` strips the bequests, and 5 of its 10 runs failed before.

That left two such passes running. Ending no minority in any of them would keep the label in a mesh whose passes are all tried again, with no old router in it.
So a minority's mixers now tell each other if a partner sends no roster, which only that release omits. A later attempt then counts no more old routers than the answer before, unless the side has no new ones.
They also set the flag by which that release's own candidate ends no minority in one pass. So an error now takes two such passes running, of which the first has that release's candidate.

`TestRetriedPassesBesideTheFormerReleaseCountNoNewRouterAsOld` failed before. It strips the packets of six routers, which otherwise run this program. It was not shown on real processes.

**Cost.** Beside that release, a minority with new routers needs a pass that is not tried again to end. Its exchanges carry up to three more bytes.
