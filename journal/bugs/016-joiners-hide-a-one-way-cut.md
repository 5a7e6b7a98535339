# 016: a family behind a one-way cut serves the other side's answer

Status: open, tried.

**Found by** a model reading the rules ([last-causes](../last-causes.md)).

**Cause.** A receipt is trusted unless 2% are missing from the result, and joiners could make up for those.

**Fix.** For that form: the routers that were joining in the last answer are expected too.

**Test.** `TestCase/joiners-hide-a-one-way-cut`: 22 of 160 seeds wrong before, and none after, with the same share answered. It was not run on real processes.

**Left.** A family that is under 2% of the mesh: 1 of 4 seeds among 400. `TestOpenWrongAnswer/16-` in `internal/lab/sim`, expected to fail.
