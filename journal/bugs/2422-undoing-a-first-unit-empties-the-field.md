# 2422, 2423, 2442, 2447: stored numbers inherited the wrong unit, or none

Status: fixed; for one form of 2447 see [2660](2660-upgrade-takes-a-later-unit.md). They came with the fix of [2263](2263-numbers-of-two-units.md), and were in no release.

**Found by** a model checking its record of clients' requests (2422, 2423), and one testing the operator's tools (2442, 2447), all on real processes.

| Bug | How it showed | Cause | Fix |
| --- | --- | --- | --- |
| 2422 | A revision gave a field its first unit, or only `max = 1`, and was undone. The numbers stayed missing, and the mesh served 3 for a mean of 1.2 | The inherited unit was held against a field with none | The disk notes that a number was set under no unit, and it counts under none too |
| 2423 | 2500 was out of range when its field got Mbit/s, and was later served as 2500 kbit/s | A number took a unit only from questions that allowed it | It takes that of the questions in force, whatever its range. Only a write or `--record` is meant for a waiting revision that alone allows it |
| 2442 | A router of `3d43e06` was off for its upgrade while a change of unit fell due, and its 20 Mbit/s became 20 kbit/s | Those releases noted no answers, so any revision that was due was taken to have been in force | A number that is dated before a revision takes the unit of the one before, if the router still holds that |
| 2447 | The same for a router of `b1624841` that was upgraded after the change | That release had answered under the revision, with the old number | The same rule for every release. If the revision before is gone, and the mesh file has another unit, the number has no known one |

**Tests.** `TestANumberCountsOnlyInTheUnitThatItWasSetIn` in `mesh` has the first two, and `TestANumberOfAnEarlyReleaseTakesNoUnitThatCameAfterItWasSet` in `daemon` the third. `TestANumberOfTheLastReleaseTakesNoUnitThatCameAfterItWasSet` has the fourth. The finders' scripts pass on real processes.

**Cost.** Twelve bytes on disk for each number without a unit. A first unit that has been undone is still the first, so under another the numbers are missing until they are set again. Forgetting it would serve them 1,000 times off where it had been right.
In a mesh that changed a unit under an earlier release, a number from before the latest revision is missing after the upgrade until it is set again.
