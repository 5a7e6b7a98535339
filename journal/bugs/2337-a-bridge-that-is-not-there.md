# 2337: a router names a bridge that is not there

Status: open, not tried.

**Found by** the model that built [bridges](../bridges-on-links.md#groups-that-were-not-there).

Where nearly all routers are behind NAT, one that has heard two thirds of the mesh can take a link for the only path to a group. With 60 routers, 90% behind NAT, one did so in four runs, at no cost. A false group can only cause a refusal, and only while routers are missing.

**Next:** let the link's far end object.

**Test.** None.
