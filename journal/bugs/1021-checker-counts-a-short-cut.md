# 1021: the checker took a short cut for company behind a long one

Status: open, in the checker. [The fix](../patches/1021-1022-cut-off-with.patch) awaits a second reader.

**Found by** a model tracing `swarm:2000000523840` of [990](990-wrong-in-ten-thousand-scenarios.md) at `ae547bf`.

**What happened.** One router of 33 was cut off alone for 1.08 E. It served the answer of the other 32 with `covers_this_router: false`. After its return it had shared two cuts of 0.07 E with two routers, both of which were counted.

**Cause.** `cutOffWith` counted everyone on the router's side of any cut. A cut of up to E/4 is a blur, and bars nobody from the mesh's answer. The router's history after its return equals the measure, so that gave it no reason to refuse.

**Fix.** Only routers that the answer cannot cover count as cut off with it. The audit's judge, `cameBack`, counts in the old way too, and is unchanged.

**Test.** `TestWhoWasCutOffWithARouterThatIsBack`. Its twin with a long shared cut is still convicted.
