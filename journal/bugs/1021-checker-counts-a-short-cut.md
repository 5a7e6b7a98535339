# 1021: the checker took a short cut for company behind a long one

Status: fixed, in the checker. The answer was right.

**Found by** a model tracing `swarm:2000000523840` of [990](990-wrong-in-ten-thousand-scenarios.md) at `ae547bf`.

**What happened.** One router of 33 was cut off alone for 1.08 E. It served the answer of the other 32 with `covers_this_router: false`. After its return it had shared two cuts of 0.07 E with two routers, both of which were counted.

**Cause.** `cutOffWith` counted everyone on the router's side of any cut. A cut of up to E/4 is a blur, and bars nobody from the mesh's answer. The router's history after its return equals the measure, so that gave it no reason to refuse.

**Fix.** A router for which the cut was a blur is not cut off with it if the answer must have counted that router. In a blur "a node is wholly in or wholly out", and one that is wholly in is on the mesh's side.
The audit's judge, `cameBack`, counts in the old way too, and is unchanged.

**Not chosen.** The first draft let off every router in a blur, counted or not. A router that shared a short cut with 40% of the mesh could then have served an answer that lacked them all.

**Test.** `TestWhoWasCutOffWithARouterThatIsBack`. Its twins, with a long shared cut and with a companion that is left out, are still convicted.
