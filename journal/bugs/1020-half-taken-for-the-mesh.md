# 1020: a router that was back took two of four for the mesh

Status: open. [A fix](../patches/1020-half-is-not-the-mesh.patch) awaits the bad days and the swarm.

**Found by** a model tracing `swarm:2000000520176` of [990](990-wrong-in-ten-thousand-scenarios.md) at `ae547bf`.

**What happened.** A fourth router joined three, and cuts kept it out of every count, also as a joiner. Router 1 was cut off alone, came back, and served the answer of the other two with `covers_this_router: false`. Its figures were right for those two, but half is not the mesh.

**Cause.** `missesOne` goes by counts alone, and two is three less one.

| Option | Result |
| --- | --- |
| The result must also hold over half of the router and its contacts | The patch. It only refuses. Where half of a small mesh's contacts are long dead, no such answer is served |
| Count only live contacts | Not tried: the router that is cut off is a silent one |
| Delete `missesOne` | Not tried. It ends this in every mesh of under 1,600, and with it [their gain in age](../back-from-a-blackout.md) |

**Left by the patch.** Routers that start behind a cut, and that nobody has heard of, look like none at all. If they are half of the mesh, only serving no such answer is safe.

**Wrong guess.** All three seeds were taken for a fault in comparing histories. Each router knew that it had been cut off, and marked its reply.
