# 220: a revision that crossed a healing cut left routers out

Status: fixed.

**Found by** the swarm's scenarios of an operator's work, run by the model that had fixed [124](124-joiners-wait-for-a-revision.md) and [125](125-late-revision-splits-a-pass.md). Forty routers, 80% behind NAT, had a one-way cut and a revision on one side. With the heal just before a pass, 10 of 100 seeds were wrong.

**Cause.** There were two.

- A router that got the revision left the mixer that it had reserved. Those who heard of the revision last still served the old questions' answer, without it. The fix of 125 had assumed that all would have heard by then.
- During the cut, routers were offered the revision by peers that could not hear their requests. Each such peer got twelve requests in a row, so after the heal a router spent over half an epoch on them. The fix of 124 had brought that.

**Fix.** A router stays in a pass that it has joined, under that pass's questions. It answers an offer at once, and keeps to a source only while fragments come from it.

**Test.** `TestThoseWhoHearOfARevisionLastServeNoShortAnswer` in `internal/protocol/mixing`, and `TestSourcesThatDoNotDeliverHoldUpNoOther` in `internal/protocol/revision`. Over seven moments of healing with 80 seeds each, 17 runs were wrong; 13 with the first change, and none with both. It was not played on real processes.

**Cost.** With the first change alone, the answered share of those runs moved by between -6 and +7 points, by the moment.
