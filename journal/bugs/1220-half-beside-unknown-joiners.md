# 1220: half passes for the mesh beside joiners that nobody knows

Status: open. The numbers are right for the side that they cover.

**Found by** a model mending [1020](1020-half-taken-for-the-mesh.md).

**What happens.** A fourth router starts behind a cut, and reaches none of the three. One of those is cut off alone, comes back, and serves the answer of the other two with `covers_this_router: false`.

**Cause.** The three see just what they would see without the fourth. It takes at least as many unknown routers as the answer counts, less one. A joiner behind NAT is unknown too until a count shows it, since it is no contact.

**Not tried.** Only deleting `missesOne` ends it, and with it [the gain in age](../back-from-a-blackout.md) of every mesh of under 1,600.

**Test.** `TestOpenHalfPassesForTheMeshBesideAnUnknownJoiner` in `sim`, expected to fail.
