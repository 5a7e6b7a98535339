# 1260: half passes for the mesh among routers behind NAT

Status: fixed with [1220](1220-half-beside-unknown-joiners.md). The numbers were right for the side that they covered.

**Found by** the swarm, as `swarm:1500000021076` at `e7a893e`, and traced by a model.

**What happened.** A one-way cut took router 2 from the other two, and a fourth router started behind it. After the heal, router 2 served the answer of the other two as not covering it.
That read as a count of 2 where the truth was at most 1, but nobody was counted across the cut. The seed's clock faults and revisions are not needed.

**Whose fault.** Router 2 was alone, so it may serve "the mesh's answer". Two of four are not the mesh, as in [1020](1020-half-taken-for-the-mesh.md).
The promises do not spell out that this takes over half; the checker and [the protocol](../../docs/protocol.md) both read them so. Without that rule of `takesBack`, the first history below is never wrong.

**Cause.** `missesOne` takes two for three less one. The fix of 1020 also wants over half of the contacts, and by itself mends this seed. But a router behind NAT is often no contact.

| History, under seeds from 28000 | Wrong runs at `e7a893e` | At `e5e574e` |
| --- | --- | --- |
| The seed's own | 78 of 300 | 45 of 300 |
| All but one are behind NAT. One is cut off, and a joiner starts behind that cut | 40 of 40 | 40 of 40 |
| Two are cut off, each alone, and a joiner beside the third hides that a second is missing | Not run | 38 of 40 |

**Fix.** Counting links too cannot show one router behind NAT to another. So `missesOne` is deleted, at the price given in 1220.

**Test.** `TestHalfIsNotTheMeshAmongRoutersBehindNAT` in `sim` has the last two, under 40 seeds each.
