# 2160: a field's first unit dropped every number, if the revision's number skipped one

Status: fixed. It came with the fix of [2148](2140-units-of-a-write.md), and was in no release.

**Found by** a model trying to break the last fixes. A revision named a field's first unit and overtook one that was waiting, or was signed with a higher `--number`. With all routers up, the field's count became 0.

**Cause.** A gap in the numbers was taken for a revision that the router had missed.

**First fix.** It was not, if the router had been answering until about the new revision's first epoch. That still emptied the field on every router if the revision came an epoch or more after it was due.

**Second fix.** Either of two things showed that the unit is the first.

- The router has been answering on a side of over half, until six ids ago or later. A revision that it has not seen in force was then never the mesh's.
- Each number between the two is of a revision that the router has held and that names no other unit. A lineage alone [does not show it](2482-kept-draft-hides-a-revision.md).

**Tests.** `TestAUnitIsTheFirstOnlyIfNoRevisionBeforeItCanHaveNamedAnother` in `mesh`. On real processes, `TestAFirstUnitUnderASkippedNumberLeavesTheNumbersCounting`, `TestAFirstUnitThatComesLateWithNoLineageLeavesTheNumbersCounting` and `TestARouterThatIsOffWhileAFirstUnitOvertakesARevisionKeepsItsNumber`.

**What that left.** A router that was away for under three epochs, in which both a first unit and a second began, took the second for the first, if that was signed away from a node or by an earlier release.

**Fix.** Then [the rules were replaced](../units-of-numbers.md). A router now vouches only for a revision that it has held before any answer named it. `TestARouterThatIsBrieflyAwayTakesNoSecondUnitForTheFirst` in `daemon` shows it.

**Cost.** A router that is away while a first unit comes under a skipped number must have its number set again, or a signer must vouch for it, as its status says.
