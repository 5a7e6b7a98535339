# 2263: numbers of two units were averaged together

Status: fixed. The manual had stated it as a limit, and [349](349-history-percent-100-times.md) had left the history's part.

**Found by** a model reading the project's own records. After a revision changed `Mbit/s` to `kbit/s`, each router's old number counted under the new unit until it was set again, so a mean was of both.

**Cause.** A stored number had no unit.

| Option | Outcome |
| --- | --- |
| Refuse a revision that changes a unit | Not built. It removes a feature |
| Let the revision say since when its unit holds, and go by the values' dates | Not built. Older routers would refuse that revision, and many values have no sound date |
| Convert | Not built. A unit is free text |
| **Store each number with its unit, and count it only under that** | Taken |

A number is in the unit that its field has in the questions in force, or in that of a waiting revision if only that allows it. [Four bugs](2140-units-of-a-write.md) came of the first form of that rule. One without a unit, from an earlier release or a field that had none, takes the first that its field is given, and that is written to disk.
Under another unit it stays on disk, counts as missing, and says why in the status and on the page. Undoing the revision brings it back. A revision's preview says that this will happen.

In the history, points without a unit used to join those of the newest. They now have their own column, and the page leaves them out and says so.

**Tests.** `TestANumberCountsOnlyInTheUnitThatItWasSetIn` in `mesh`, `TestTheNumbersOfAnEarlierReleaseGetTheirUnitsOnDisk` in `daemon`, and `TestNumbersOfTwoUnitsAreNotAveragedTogether` in `cmd/tidepool`, on real processes.

**Cost.** One more write of the record after the upgrade, and after a new router's first answer. A new spelling of a unit empties the field until its values are set again, and naming a unit hides the field's past from the page's chart.

**What it cannot see.** A script or an installer that goes on writing in the old unit; a field that changes its meaning without ever naming a unit; and routers of b1624841, which go on counting their old numbers.
