# 990: eight of 10,000 scenarios of the swarm are wrong

Status: closed. All are traced, and what is open has a number of its own.

**Found by** the comparison of the flood with [ties](../ties.md), at `215480d`: 10,000 new scenarios of up to 40 routers, a sixth from each family. All eight are wrong with or without the checker's limits that were added since `612102d`. Three are wrong under ties too: 2000000510384, 8000000504226 and 9000000510128. Those were faults of the checker: [1082](1082-checker-bridges-a-dropped-uplink.md), [1081](1081-checker-calls-through-a-gateway.md) and [1080](1080-judges-keep-a-member-new.md).

| Kind | Seeds, for `swarm --max-nodes 40 --epochs 1 --seed` |
| --- | --- |
| A wrong count | 1500000517568, 2000000510384, 8000000501728, 8000000504226 |
| Another side's answer | 2000000520176, 2000000523840, 8000000504272 |
| `whole` after a fall | 9000000510128 |

Three more overlooked a router in a result that nobody served: 8000000509505, 8000000522160 and 8000000523025.

| Seed | Bug |
| --- | --- |
| 2000000520176 | [1020](1020-half-taken-for-the-mesh.md), the product's |
| 8000000501728 | [1223](1223-recalls-pass-for-a-poor-line.md), the product's |
| 2000000523840 | [1021](1021-checker-counts-a-short-cut.md), the checker's |
| 8000000504272, 1500000517568 | [1022](1022-checker-counts-a-stranger.md), the checker's |
| The three more | [1083](1083-three-overlooked-routers.md) |

**Test.** Each has its own, by construction. One that replayed the seeds is gone: changes to the protocol had redrawn two of its five.
