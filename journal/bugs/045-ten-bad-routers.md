# 045: ten slow and lossy routers cost the others answers

Status: open, not tried.

**Found by** a model testing promise 6 ([left-out](../left-out.md)).

**Rate.** The other 990 answer 92.4% of 145 ids at `50be07a`, where the promise is 99%. I took that for a fall from the recorded 97.8%, but `3d43e06` answers 91.0% under the same seeds.

**Cause.** Not traced. A doubt that such a router cannot withdraw would cost the id.

**Test.** `TestOpenMissingAnswer/45-` in `internal/lab/sim`, expected to fail.
