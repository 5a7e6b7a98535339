# 2337: a router names a bridge that is not there

Status: open. It costs answers, and no fix was built.

**Found by** the model that built [bridges](../bridges-on-links.md#groups-that-were-not-there).

Where nearly all routers are behind NAT, one that has heard two thirds of the mesh can take a link for the only path to a group. With 60 routers, 90% behind NAT, one did so in four runs, at no cost. A false group can only cause a refusal, and only while routers are missing.

**Built.** One router of 60 keeps paths to 20, who all reach everyone. It names a group of 16. One link whose two named links happen to answer is all that makes a group pass for closed.

**Why it stays.** Asking that most links look closed would end it. But loss makes a closed link look open, about one in three at 10%, and a true group that is not named gives a wrong count. Letting the far end object has the same risk, and needs a new field.

**Test.** `TestOpenARouterThatReachesAThirdOfTheMeshNamesNoGroup` in `mixing` is expected to fail.
