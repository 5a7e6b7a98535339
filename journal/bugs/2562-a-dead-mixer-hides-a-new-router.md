# 2562: a mixer that died in mid-pass let new routers make up a half

Status: fixed, but beside `b1624841`: there it still takes two such passes running, or one whose candidate is that release's.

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

Ending no minority in any such pass would close the rest. It was not taken, since a mesh whose passes are all tried again would keep the label, with no old router in it.
`TestAnHeirOfBareBequestsCountsAllNewRouters` is the expected failure.
