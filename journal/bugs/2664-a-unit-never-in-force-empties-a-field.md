# 2664: a unit that was never in force emptied a field on every router

Status: fixed. It came with the fix of [2480](2480-first-record-takes-a-later-unit.md), and was in no release.

**Found by** a model testing the last fixes, on real processes. Revisions 1 (us) and 2 (s) were waiting, and 3 (ms) overtook both. None of four numbers counted, though ms was the field's first unit.

**Cause.** Revision 3 inherited the note that 2 replaces a unit, and even a router that had missed nothing believed it.

| Option | Outcome |
| --- | --- |
| A router that has kept up ignores the note | On paper: keeping up allows a short absence, so [2160](2160-first-unit-after-a-skipped-number.md) would serve wrong figures again |
| `sign` drops the notes of what it overtakes | On paper: it cannot know that its revision will be submitted in time |
| A router ignores the note if the revisions between are not due yet | On paper: it may never have held them |
| A router ignores the note if most of its mesh answered under the two revisions in consecutive epochs | Taken at first. A late revision or a restart still emptied the field |
| **A router stores what it has seen waiting, while it has an answer of most of its mesh** | Taken when [the rules were replaced](../units-of-numbers.md) |

**Tests.** `TestAFirstUnitThatOvertakesTwoOthersLeavesTheNumbersCounting` on real processes, and `TestAFirstUnitThatOvertakesAnotherCountsAfterARefusedEpoch` in `daemon`.

**Cost.** One write of the record. A router that is off all the while cannot tell whether the overtaken units were in force, and its number is missing until it is set again.
