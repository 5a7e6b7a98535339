# 2782 to 2786: five more ways to a wrong unit

Status: fixed. They came with the fix of [2263](2263-numbers-of-two-units.md), and were in no release.

**Found by** a model testing the operator's tools, on real processes. Each served a number 100 or 1,000 times off.

| Bug | How it showed | Cause |
| --- | --- | --- |
| 2782 | `record spare --restore` gave an old number the present unit | The rules ran only at a start and at a change of revision |
| 2783 | `--record` on a router that had been a member took the mesh file's unit | It was taken for an earlier release's number with no date |
| 2784 | A number whose field was not in force when its router went off took the field's second unit | The rule for missed revisions passed over an absent field |
| 2785 | A revision let `loss` run to 100, members set 0.5, and its undoing served a loss of 50% | A number without a unit took the next, though that was not its field's first |
| 2786 | A minority had a revision 1 of its own, and took the unit of the majority's revision 2 for the first | No number lay between, so nothing seemed to have been missed |

**Fix.** [Each number carries its own doubt](../units-of-numbers.md), wherever it is kept.

**Tests.** `TestARestoredSpareTakesNoUnitThatCameAfterIt`, `TestAMembersFirstRecordIsInTheUnitInForce` and `TestANumberCountsOnlyInItsUnitAndWheneverThatIsProved` in `daemon`; `TestUndoingARevisionMakesNoPercentageAFraction` and `TestAUnitIsTheFirstOnlyIfNoRevisionBeforeItCanHaveNamedAnother` in `mesh`. The finder's scripts pass.

**Cost.** A number that is set while its field has lost its unit must be set again when it gets one. A router that is off while a revision of an earlier release names a first unit must have its number set again, unless that is revision 1.
