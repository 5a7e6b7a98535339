# 1081: the checker let a router that had moved call one behind a gateway

Status: fixed, in the simulator's account of the cuts. The answers were right.

**Found by** a model tracing `swarm:8000000504226` of [990](990-wrong-in-ten-thousand-scenarios.md).

**What happened.** A cut left an open router with one behind a masquerading gateway, and the open one then changed its address. No packet got from either to the other for the rest of the cut. Each counted itself, labeled.

**Cause.** The simulated gateway admits only the address to which a flow was opened. `couldCall` asked the plain NAT's table, which goes by router and so outlives a move. Routers that cannot dial each other are separate sides by the promises.

**Fix.** `couldCall` asks the gateway's own flows. This also covers [945](945-checker-joins-two-lans.md), whose fix had been made only under ties. It is stricter than that one, since an open flow still joins two routers.

**Test.** `TestARouterBehindAGatewayCouldBeCalledJustWhenAPacketGetsThere`.
