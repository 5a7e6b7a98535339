# 1220: half passes for the mesh beside joiners that nobody knows

Status: fixed. The numbers were right for the side that they covered.

**Found by** a model mending [1020](1020-half-taken-for-the-mesh.md).

**What happens.** A fourth router starts behind a cut, and reaches none of the three. One of those is cut off alone, comes back, and serves the answer of the other two with `covers_this_router: false`.

**Cause.** The three see just what they would see without the fourth. It takes at least as many unknown routers as the answer counts, less one. A joiner behind NAT is unknown too until a count shows it, since it is no contact.

**Fix.** `missesOne` is deleted, and with it the comparison with the contacts that [1020](1020-half-taken-for-the-mesh.md) had added. So no router of a mesh of up to 1,600 serves an answer that does not cover it.

No part of the rule could be kept as safe: a router sees the same with and without the unknown ones. A least size would only have made the error rarer.
That goes for the rule of large meshes too, which stays. To mislead it, about 1,600 routers that no count has shown must be behind a cut, and be as many as all the rest.

**Cost,** by itself, on the real day at 40 s, with 40 epochs under each seed from 32000. None was wrong.

| Routers | Seeds | Answered with the rule | Without | p99 age with it | Without |
| --- | --- | --- | --- | --- | --- |
| 10 | 60 | 93.3% | 93.0% | 68.4 s | 70.5 s |
| 25 | 24 | 99.7% | 99.5% | 37.6 s | 42.2 s |
| 60 | 10 | 99.6% | 99.5% | 37.0 s | 41.4 s |
| 200 | 4 | 99.4% | 100.0% | 40.1 s | 35.6 s |

The last row is luck, since the change can only refuse. The median age moves by 0.1 s at most.

**Test.** `TestARouterThatIsBackTakesNoHalfForTheMesh` in `sim`.
