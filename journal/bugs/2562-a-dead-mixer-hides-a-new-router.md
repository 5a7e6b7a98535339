# 2562: a mixer that died in mid-pass let new routers make up a half

Status: fixed, but for a pass in which a router of `b1624841` is the heir or has exchanged with the dead mixer.

**Found by** a model running the swarm, in `swarm:5600165`. Seven of 12 were wiped. Amid loss a mixer's estate was inherited, the pass found 5 new routers among 11 where there were 6, and the side said `whole` for good.

**Cause.** The number of new routers is mixed with the tally. A bequest gave the heir all of a line but that, since no bound rests on it. The label does.

| Option | Outcome |
| --- | --- |
| A minority stays one in any pass with an heir | Not built. In a large mesh most passes have one |
| **A bequest carries that share too** | Taken |

**Test.** `TestAMixerThatDiesInMidPassHidesNoNewRouter` in `labeltest`, of whose 20 runs 13 failed before. The seed is right now, with the same numbers of answers and packets. It was not shown on real processes.

**Cost.** About ten bytes in a bequest whose line held new routers.
