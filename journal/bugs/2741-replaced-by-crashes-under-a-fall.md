# 2741: routers that replace crashed ones under a fall stay new

Status: open. It errs toward `partition`, and is the cost of [1080](1080-judges-keep-a-member-new.md).

**Found by** the model that mended 1080, by reasoning.

Within the 24 hours of a fall, over half of the mesh crash one by one and are replaced. The side then dips under half, and all come back. It says `partition` until `accept-losses`.
So it does if they left politely but were over eight, or had restarted since the fall.

**Cause.** Its counts are those of a side whose old routers were cut off one by one, and to which as many return as were lost at first. That side must keep the label.

| Option | Outcome |
| --- | --- |
| A minority ends once its count is back and three old routers have returned | Tried. It mends this, and says `whole` falsely in that other history, `TestTheReturnOfLaterLossesMakesUpNoHalfWhileTheFirstAreAway`. Both end with ten routers of which six are new, so any rule over counts does |
| A pass sums the routers that have not been counted since the fall | Not built. The memory would also need the number that the fall took, and a second date to judge who is new to the dip. An error in any of these says `whole` |

**Test.** `TestRoutersThatReplaceCrashedOnesUnderAFallAreNotNewOnceTheLostAreBack` in `labeltest` is expected to fail.
