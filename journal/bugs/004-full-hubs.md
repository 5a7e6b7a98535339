# 004: a router behind NAT was left out when the few open routers were full

Status: fixed.

**Found by** the swarm, with 95% of the routers behind NAT.

**Cause.** A hub with 64 links answered probes and ignored beats. The ignored beats counted as asks in vain, so a router with 16 of 40 probes answered was out for a poor line.

**Fix.** A full hub still links a router that no flood has reached, up to 255. A line that has had any reply is judged by its probes alone, so one that finds no room at all should be doubted. It was not: see [bug 326](326-full-hub-drops-a-router.md). A router that is blocked from every open one is a side of its own by the promises.

**Not chosen.** A full hub could say so, but the router would have nowhere else to go.

**Test.** `TestCase/full-hubs`: 9 of 40 seeds were wrong at `3d43e06`, 4 of 42 with wary passes alone, and none of 42 with this. It was not run on real processes.

**Cost.** That case sent 484 B/s a router for 439.
