# 221: many joiners behind NAT could stop a small mesh's answers

Status: fixed.

**Found by** the model that fixed [124](124-joiners-wait-for-a-revision.md), on repeating that case: 24 routers behind NAT join two, after a revision. In 7 of 14 runs on real processes no answer came for as long as they were watched, up to ten epochs.

**Cause.** A router that is linked to the whole mesh takes itself for reachable. The joiners went by the count of two that they had been told, so they mixed, and the two hubs chose them as executors. Those could not meet each other, and the hubs never got a majority. More joiners mixed in each pass, and without an answer the count stayed two. The runs without a revision did not show it, probably because a joiner that lacks the revision hears of no mixer, and volunteers.

**Fix.** Only a count that includes the router can show that it is linked to the whole mesh.

**Test.** `TestJoinersBehindNATDoNotMixByACountFromBeforeThem` in `internal/protocol/mixing`, where it showed in one of 60 seeds. Six of six runs on real processes pass.

**On the way.** The first failure looked like a busy machine, and 170 simulated runs with 5 ms of delay showed nothing. A build that printed each mixer's state did.

**Cost.** Not measured. A joiner in a mesh of a few is later to volunteer until it has been counted.
