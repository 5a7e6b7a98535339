# 1020: a router that was back took two of four for the mesh

Status: fixed. The fix of [1220](1220-half-beside-unknown-joiners.md) has replaced this one.

**Found by** a model tracing `swarm:2000000520176` of [990](990-wrong-in-ten-thousand-scenarios.md) at `ae547bf`.

**What happened.** A fourth router joined three, and cuts kept it out of every count, also as a joiner. Router 1 was cut off alone, came back, and served the answer of the other two with `covers_this_router: false`. Its figures were right for those two, but half is not the mesh.

**Cause.** `missesOne` goes by counts alone, and two is three less one.

| Option | Result |
| --- | --- |
| The result must also hold over half of the router and its contacts | Taken. It only refuses. Where half of a small mesh's contacts are long dead, no such answer is served |
| Count only live contacts | Not tried: the router that is cut off is a silent one |
| Delete `missesOne` | Not tried. It ends this in every mesh of under 1,600, and with it [their gain in age](../back-from-a-blackout.md) |

**Test.** `TestARouterThatIsBackTakesNoHalfForTheMesh`, which had 8 such replies in 8 seeds. It counts them itself: the checker holds each cut to over half singly, and so convicts only where one cut has three sides.

**Cost.** 70 of 287,482 answers in 1,455 new scenarios of up to 40 routers, from seed 23200 of five families. None was wrong, with or without it.

**Wrong guess.** All three seeds were taken for a fault in comparing histories. Each router knew that it had been cut off, and marked its reply.
