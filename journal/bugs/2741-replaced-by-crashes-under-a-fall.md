# 2741: routers that replace crashed ones under a fall stay new

Status: open. It errs toward `partition`, and is the cost of [1080](1080-judges-keep-a-member-new.md).

**Found by** the model that mended 1080, by reasoning.

Within the 24 hours of a fall, over half of the mesh crash one by one and are replaced. The side then dips under half, and all come back. It says `partition` until `accept-losses`.
So it does if they left politely but were over eight, or had restarted since the fall.

**Cause.** Its counts are those of a side whose old routers were cut off one by one, and to which as many return as were lost at first. That side must keep the label.
Each returning router knows whether it was counted since the fall, and a pass could sum that. It was not built.

**Test.** `TestRoutersThatReplaceCrashedOnesUnderAFallAreNotNewOnceTheLostAreBack` in `labeltest` is expected to fail.
