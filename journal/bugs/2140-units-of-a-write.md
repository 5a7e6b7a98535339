# 2140, 2141, 2144, 2148: numbers were stored in another unit than the router showed

Status: fixed. They came with the fix of [2263](2263-numbers-of-two-units.md), and were in no release.

**Found by** a model testing that fix, on real processes.

| Bug | How it showed | Cause | Fix |
| --- | --- | --- | --- |
| 2140 | While a revision waited, `uplink=20 clients=3` stored the uplink in the coming unit, and it was later served 1,000 times off | A write took all its units from the one revision that allowed all of it | Each number takes the unit in force if those questions allow it |
| 2141 | After a change of unit, no new router's `--record` counted | It took the unit of the mesh file, which a revision leaves alone | A new router's numbers got their units with its first answer, which caused [2161](2161-number-before-the-first-answer.md) |
| 2144 | For the last half epoch before a change, `record fields` showed the old unit and writes took the new | Writes went by the next answer's questions | They go by those shown. See also [2787](2787-a-write-takes-a-waiting-unit.md) |
| 2148 | A router that was off while a field got its first unit and then another counted its old number in the last | It took the first unit that it saw for the field's first | After missing a revision, a number takes no unit that is new to it, and is missing until it is set again |

**On the way.** For 2141, a memory of the mesh's count seemed proof that the router knew the mesh's questions. But it comes with the first greeting, before any revision. The Go test passed with that form, and the finder's script did not.

**Test.** `TestNumbersOfTwoUnitsAreNotAveragedTogether` in `cmd/tidepool` has the first two. `TestANumberSetJustBeforeAChangeOfUnitIsInTheUnitShown` in `daemon` has the third. `TestARouterThatMissedAFieldsFirstUnitDoesNotTakeTheSecond` has the fourth.

**Cost.** An installer that still gives `--record` in the old unit is not noticed. A router that missed two revisions must set a number again even if they only named its unit.
