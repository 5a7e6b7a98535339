# 124: after a revision, joiners stayed uncounted

Status: fixed.

**Found by** two models, one playing a mesh in the field and one testing the guards. Of 26 routers, 24 of them new and behind NAT, the mesh counted exactly 18 ten epochs after the joins. One router without the signer did the same to a small mesh.

**Cause.** A node pushed its revisions to any link whose digest differed, with one back-off for all links. That doubled with each push, whether or not it helped.

**Fix.** The one who lacks a revision fetches it. A differing beat or welcome makes it ask for the peer's catalog, and then for the documents that it has neither held nor refused. A peer with nothing to offer is left alone for an epoch. Documents have a budget of their own, and the digest in a beat is salted by slot and sender, so no collision lasts.

**Test.** `TestJoinersGetTheRevisionForTheirFirstEpoch` in `internal/protocol/mixing`: 24 joiners behind NAT, one router without the signer, documents of up to 24 KiB, and a third of their fragments lost. 200 seeds gave no wrong answer and one refusal. Both cases pass on real processes.

**On the way.** The first version asked its sources in turn. Fragments add up only by sender, and a receiver has room for ten long documents, so a joiner with more sources never finished one: up to 3 of 24. It then asked each twelve times in a row, which brought [220](220-revision-across-a-healing-cut.md).

**Cost.** A revision takes three one-way trips for each step of its spread, where it took one.
