# 045: ten slow and lossy routers cost the others answers

Status: open, not tried.

**Found by** a model testing promise 6 ([left-out](../left-out.md)).

**Rate.** The other 990 answer 91.3% (58 ids at `94d5067`), where the promise is 99%. At `3d43e06` it was 97.8%, under other seeds.

**Cause.** Not traced. A doubt that such a router cannot withdraw would cost the id, and the last word gives more of those.

**Test.** `TestOpenMissingAnswer/45-` in `internal/lab/sim`, expected to fail.
