# 990: eight of 10,000 scenarios of the swarm are wrong

Status: open, not traced. They are probably several bugs.

**Found by** the comparison of the flood with [ties](../ties.md), at `215480d`: 10,000 new scenarios of up to 40 routers, a sixth from each family. All eight are wrong with or without the checker's limits that were added since `612102d`. Three are wrong under ties too: 2000000510384, 8000000504226 and 9000000510128. Those were faults of the checker: [1082](1082-checker-bridges-a-dropped-uplink.md), [1081](1081-checker-calls-through-a-gateway.md) and [1080](1080-judges-keep-a-member-new.md).

| Kind | Seeds, for `swarm --max-nodes 40 --epochs 1 --seed` |
| --- | --- |
| A wrong count | 1500000517568, 2000000510384, 8000000501728, 8000000504226 |
| Another side's answer | 2000000520176, 2000000523840, 8000000504272 |
| `whole` after a fall | 9000000510128 |

Three more overlooked a router in a result that nobody served: 8000000509505, 8000000522160 and 8000000523025.

**Test.** `TestOpenSomeScenariosInTenThousandAreWrong` in `swarm` is expected to fail. It replays the seeds, and so is not yet by construction.
