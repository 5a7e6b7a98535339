# 2780: a revision that came late looked as if it had been in force all along

Status: fixed, but for the wrong figures under *What is left*.

**Found by** the model that rebuilt [the rules of units](../units-of-numbers.md), by reading, and then shown on real processes. A revision changed a unit, and was submitted after its first epoch. A number that `b1624841` had stored in between was served in the new unit after the upgrade. So was a `--record` of that time, if its router joined afterwards.

**Cause.** The number's date was compared with the revision's first epoch.

| Option | Outcome |
| --- | --- |
| Trust no date | On paper: an upgrade after two revisions would empty every field, and no `--record` would count after a change of unit, as in [2141](2140-units-of-a-write.md) |
| Refuse a late revision that changes a unit | On paper: a mesh that was restored could not get its revisions back |
| **An upgrade also goes by when the file of revisions was last written** | Taken. That is no earlier than the router had them |
| **A node notes when it is given a late revision, and the note travels and is stored with it** | Taken. A revision that is in time has no note, so no other packet changes |

**Tests.** `TestANumberOfTheLastReleaseTakesNoUnitThatWasSubmittedAfterIt` and the random histories in `daemon`, and `TestAFirstRecordTakesNoUnitThatWasSubmittedAfterItThoughDueBefore` on real processes.

**Cost.** A model testing the fix measured it on real processes. The file is also written for a revision that waits, by a router that joins, and by a restore. Numbers from before that write are then in doubt at the upgrade: 3 of 3 under a waiting revision, and the joiner's 1 of 4. Under revision 1 that is only a field whose unit it changed. Under a later one of `b1624841` it is any, as in [2781](2781-upgrade-withholds-older-numbers.md).

| To make that smaller | Outcome |
| --- | --- |
| Ignore the file's date if a revision waits, or the router joined then | Tried and taken back. It saved those numbers, and served 20 Mbit/s as 20 kbit/s in both forms, which the random histories then had to excuse |
| **Go by the router's own month of answers** | Taken for revision 1: an answer in its unit shows that the router had it. That has eight fields and one point in six hours. After a later revision it proves nothing, since one in between may have had another unit |
| Go by the dates in the earlier versions that `state` holds | On paper: those stand still while a router trusts no clock, as in the cut that makes a revision late, and a rewrite drops them |
| Go by the date of `record` | On paper: the record is written again for its ages, so it shows no order |
| **Store the unit that the number's date points to, and let the signer vouch** | Taken. `--on-time` states that no router got a revision late. The status names it where it would help. On real processes all numbers came back in the finder's three forms |

`--on-time` comes after the upgrade, because a router of `b1624841` forgets the revision in question once that one begins. Nothing can check it, but a revision with a note of its lateness is not covered.

`TestAnUpgradeWithholdsANumberThatMayBeFromBeforeALateRevisionUntilItsSignerVouches` and `TestAnUpgradeGoesByAnAnswerThatTheRouterHadInTheNewUnit` in `daemon` show these. The random histories excuse nothing. Vouches were added to them and taken out again: true ones passed 20,000 histories, but false ones passed 3,000 too, so they showed little.

**What is left.** In each, the router's disk and packets are those of a history in which the number is right. Withholding would end the first three, at the cost of every number in a changed unit until a signer vouches. That was not built.

- The upgraded router's own clock was behind when it got the late revision.
- Its release is older than `612102d`, and has no file of revisions.
- The late revision reaches a new router by way of a router of `b1624841`, which has no note.
- Two sides of a cut are given two different first units for a field, by a signer who never sees one of them. A router that never hears of that one takes the other.

The expected failures in `daemon` are `TestOpenANumberOfTheLastReleaseTakesNoLaterUnitThoughItsClockWasBehind` for the first, and `TestOpenANumberTakesNoUnitOfWhoseComingNothingTells` for the others.
