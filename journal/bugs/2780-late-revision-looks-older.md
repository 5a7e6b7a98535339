# 2780: a revision that came late looked as if it had been in force all along

Status: fixed by [one unit for a name](../one-unit-for-a-name.md), but for a `--record` number whose field the mesh file lacks, which is a limit. `TestOpenAFirstRecordAheadOfItsFieldTakesNoRivalsUnit` in `daemon` is its expected failure. The rest describes `c128aa3c`.

**Found by** the model that rebuilt [the rules of units](../units-of-numbers.md), by reading, and then shown on real processes. A revision changed a unit, and was submitted after its first epoch. A number that `b1624841` had stored in between was served in the new unit after the upgrade. So was a `--record` of that time, if its router joined afterwards.

**Cause.** The number's date was compared with the revision's first epoch.

| Option | Outcome |
| --- | --- |
| Refuse a late revision that changes a unit | On paper: a mesh that was restored could not get its revisions back |
| An upgrade goes by when the file of revisions was last written | Taken at first. That date is by the router's own clock, which may be behind, and releases before `612102d` have no such file |
| A node notes when it is given a late revision | Taken at first. `b1624841` drops the note, and a revision can apply late though it came in time ([3063](3063-revision-behind-a-cut.md)) |
| Every revision carries the time of its submission | Built. It mends the relay, but by its design neither 3063 nor a leap |
| Go by the dates in `state`, or that of `record` | On paper: the first stand still while a router trusts no clock, and the second is rewritten for its ages |
| **A first record goes by [the reign](3060-first-record-and-set-clocks.md)** | Taken |
| An upgrade trusts an earlier answer of the month in the number's unit | Taken at first. Stale clocks can date a later answer earlier ([3172](3172-upgrade-after-a-stale-boot.md)) |
| **An upgrade withholds the number** | Taken |
| **Store the unit that the date points to, and let the signer vouch** | Taken. `--on-time` states that no router got a revision late or under stale clocks. It comes after the upgrade, because `b1624841` forgets the revision in question |

**Tests.** In `daemon`: `TestANumberOfTheLastReleaseTakesNoLaterUnitThoughItsClockWasBehind`, `TestANumberOfAnEarlyReleaseTakesNoUnitThatCameAfterItWasSet`, `TestAFirstRecordTakesAUnitOnlyIfTheMeshHadAnsweredInItBefore` and the random histories.
On real processes beside `b1624841`, 20 Mbit/s counted as kbit/s after an upgrade whose file was dated 9 s early, and by way of a relay. Both are now withheld, and six of six prompt joiners still count.

**Changed tests.** Two wanted a number from after the revision's first epoch to count at the upgrade, on the same disk that the expected failure wanted withheld. They now want it withheld.

**Cost.** Under revision 1, a field whose unit it changed is missing after the upgrade. Under a later revision of `b1624841` every number is, where those from after the last revision counted ([2781](2781-upgrade-withholds-older-numbers.md)). The changelog's step brings them back, as real processes showed.

**The limit.** Two sides of a cut are given different first units for a field, by a signer who never sees one of them. A router that never hears of the loser has the disk and packets of a history with only the winner, where its number must count. That goes for a router with a present answer of most of its mesh too. So withholding would have to cover every number at every first unit, which would end that feature.
`TestOpenANumberTakesNoFirstUnitThatHadARival` in `daemon` is the expected failure.
