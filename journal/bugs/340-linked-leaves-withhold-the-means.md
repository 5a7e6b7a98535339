# 340: three routers behind a go-between withhold the means if they partly reach each other

Status: fixed.

**Found by** a model testing the fix of 199 on real processes. A go-between reaches one of 24 routers. Three leaves reach only it and the next leaf, and one has ten times the usual value. Then 0 to 2 of 10 ids had the means, at any router.

**Cause.** A leaf drew one link as its carrier, mostly another leaf, and only after a failed pass. And the leaves and the go-between took turns, found each other, and mixed as a circle of their own.

**Fix.** A router most of whose contacts are silent asks by way of each link in turn, in the same pass, and begins the next with the one that worked. While it is carried, or carries, it takes no turn.

**Tests.** `TestLinkedLeavesWhoseOtherPathsFailWithholdNoMean` has 40 of 48 ids for 2. `TestLinkedLeavesBehindAGoBetweenWithholdNoMean` lets them join there. On real processes the finder's script has 10 of 10.

**What failed.** Trying every link, without the rule on turns for the carrier, gave 12 to 19 of 48. Applied to all routers the rules were simpler, but `shared-machines` answered about 70% for 79% in four noisy seeds, and 53% in its own with one variant.

**Cost.** None that showed: 623 scenarios of the swarm have no wrong answer. If the paths fail in a running mesh, some ids go by until none of the four has a turn. Where the go-between itself must be carried, this is a chain of three ([604](604-a-chain-withholds-the-answer.md)).
