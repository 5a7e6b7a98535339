# 2160: a field's first unit dropped every number, if the revision's number skipped one

Status: fixed, but for the wrong figure under *What is left*. It came with the fix of [2148](2140-units-of-a-write.md), and was in no release.

**Found by** a model trying to break the last fixes. A revision named a field's first unit and overtook one that was waiting, or was signed with a higher `--number`. With all routers up, the field's count became 0.

**Cause.** A gap in the numbers was taken for a revision that the router had missed.

**First fix.** It was not, if the router had been answering until about the new revision's first epoch. That still emptied the field on every router if the revision came an epoch or more after it was due.

**Fix.** Either of two things shows that the unit is the first.

- The router has been answering on a side of over half, until six ids ago or later. A revision that it has not seen in force was then never the mesh's.
- Each number between the two is of a revision that the router has held and that names no other unit. A lineage alone [does not show it](2482-kept-draft-hides-a-revision.md).

**Tests.** `TestAUnitIsTheFirstOnlyIfNoRevisionBeforeItCanHaveNamedAnother` in `mesh`. On real processes, `TestAFirstUnitUnderASkippedNumberLeavesTheNumbersCounting`, `TestAFirstUnitThatComesLateWithNoLineageLeavesTheNumbersCounting` and `TestARouterThatIsOffWhileAFirstUnitOvertakesARevisionKeepsItsNumber`.

**Cost.** A router that was away, and never held a revision of that lineage, must have its number set again, as its status says.

**What is left.** A router that is away for under three epochs, in which both a first unit and a second begin, takes the second for the first, if that was signed away from a node or by an earlier release. Otherwise [its lineage tells](2480-first-record-takes-a-later-unit.md). A side refuses for that long after a late revision, so a shorter limit would empty the field again. Asking its peers was not tried. `TestOpenARouterThatIsBrieflyAwayTakesNoSecondUnitForTheFirst` in `daemon` is expected to fail.
