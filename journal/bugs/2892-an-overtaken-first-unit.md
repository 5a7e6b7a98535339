# 2892: a first unit that was overtaken leaves numbers missing

Status: fixed. A router that missed both revisions needs the signer's `--same-units`.

**Found by** a model testing the rebuilt rules of units, as a lead, and shown by a Go test.

**How it shows.** A waiting revision gives a field its first unit. Before that applies, the next names another from the same epoch. A router that saw both come keeps its number ([2664](2664-a-unit-never-in-force-empties-a-field.md)). One that was off or ran an earlier release counted it as missing until it was set again, and `--same-units` did not help.

**Cause.** The second revision tells that the first had another unit, and cannot tell that the first was never in force. It may have been, if the second came late. A vouch never overruled a change that a revision tells of, which is what keeps [2890](2890-a-vouch-hides-its-own-change.md) fixed.

**Fix.** The word about units has the earliest epoch in which each field can have had one. A revision that applies by then has overtaken all its units, and a later vouch clears only those. A node under which a unit is in force drafts the word so that none can overtake it.

**Tests.** `TestAVouchCoversAFirstUnitOnlyIfThatWasOvertaken` in `cli`, and `TestAVouchCoversAnOvertakenFirstUnitUnlessThatWasInForce` on real processes, which counted two numbers of three before.

**Cost.** About 12 bytes of a revision for each field with a unit. If the second revision was signed in time and submitted late, the vouch is false, and nothing catches that.
