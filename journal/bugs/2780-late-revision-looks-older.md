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

**A regression of that fix.** A model testing it found that a plain upgrade lost numbers which were set after the revision, since the file is also written for a revision that waits and by a router that joins. Its date is now ignored in those two cases, which `TestAnUpgradeTakesNoOtherWriteOfTheRevisionsForALateOne` and the finder's script show. The status also gave a number in doubt the mesh file's unit as a fact.

**Cost.** A folder that was copied or restored just before its upgrade has no number that its date settles, so [2781](2781-upgrade-withholds-older-numbers.md) takes them all.

**What is left.** In each, the router's disk and packets are those of a history in which the number is right, and only the first option would end it.

- The upgraded router's own clock was behind when it got the late revision, or another revision is waiting at its upgrade, or its release is older than `b1624841`. The random histories excuse the second of these. `TestOpenANumberOfTheLastReleaseTakesNoLaterUnitThoughItsClockWasBehind` in `daemon` is the expected failure.
- The late revision reaches the new router by way of a router of `b1624841`, which has no note.
- Two sides of a cut are given two different first units for a field, by a signer who never sees one of them. A router that never hears of that one takes the other.

A second model does not take that for a proof that nothing can be done: withholding the number is safe in both histories, and was declined for its cost. It is left to try where the unit has changed, and the folder has no file of revisions or the revision came by way of `b1624841`.
