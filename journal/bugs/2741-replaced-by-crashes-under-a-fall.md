# 2741: routers that replace crashed ones under a fall stay new

Status: open. It errs toward `partition`, and is the cost of [1080](1080-judges-keep-a-member-new.md).

**Found by** the model that mended 1080, by reasoning.

Within the 24 hours of a fall, over half of the mesh crash one by one and are replaced. The side then dips under half, and all come back. It says `partition` until `accept-losses`.
So it does if they left politely but were over eight, or had restarted since the fall.

**Cause.** Its counts are those of a side whose old routers were cut off one by one, and to which as many return as were lost at first. That side must keep the label.

| Option | Outcome |
| --- | --- |
| A minority ends once its count is back and three old routers have returned | Tried. It mends this, and says `whole` falsely in that other history, `TestTheReturnOfLaterLossesMakesUpNoHalfWhileTheFirstAreAway`. Both end with ten routers of which six are new, so any rule over counts does |
| A pass sums the routers that have not been counted since the fall | Tried, with a bit for each name in place of a sum ([patch](../patches/first-lost-are-back.patch)). The minority ends once as many are back, of those last counted at the fall, as the side lacked before its dip. Routers that were counted on a side that held half are then not new. It was right in 12 of 12 seeds of this history, and in 12 of 12 of that other one. It mended none of 12 in which the three had restarted, as after an outage |

That patch was not taken. It adds three fields and a way to say `whole`, for only about ten names. By reading, it also lets routers from a bench, or ones that joined another side after the dip, make up a half.
A whole fix would need the dip's date in the memory, and on each disk the date of the router's last answer, which is not written while the count stays the same.

**Test.** `TestRoutersThatReplaceCrashedOnesUnderAFallAreNotNewOnceTheLostAreBack` in `labeltest` is expected to fail.
