# 165: five smaller false claims on the page

Status: fixed.

**Found by** a model testing the page in a browser. Later losses kept an earlier one's time, accepted losses read as a return, a router that changed its region was missing, of three regions that returned one was listed, and `down_min` and `down_max` had one title.

**Cause.** In turn: a further fall was compared only with the last answer, and merged with the first even after a partial return; an end had no kind; moves were excused only by the total since the region's best; each region had to pass the threshold for the past alone; any last word with the unit's first letter was taken for the unit.

**Fix.** Falls are measured from the level that earlier ones account for. A past loss says how many were `still_missing`. Between two exact answers that show no departure, changes are moves. Losses that end together are weighed together. A title drops only a spelling of its unit, and not if another field would share it.

**Test.** `TestARouterThatChangesRegionInAnOutageIsNotMissing`, `TestRegionsThatReturnTogetherAreAllListed` and two older tests that now expect that number in `internal/history`, and the page's test named under bug 160.

**On the way.** The report gave no steps for these, so the causes come from reading. If the three regions were over half of the mesh, that part is [bug 40](040-losses-by-design.md).

**Cost.** A new key in the API.
