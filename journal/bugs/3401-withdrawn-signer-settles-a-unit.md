# 3401: withdrawing a signer gave a number in doubt the mesh file's unit

Status: fixed. It gave a wrong figure, against promise 3.

**Found by** a model testing the operator's tools. Revision 1 changed a field from Mbit/s to kbit/s. A number of 20,000 whose unit was in doubt was rightly missing. Once the signer was withdrawn, it was served as 20,000 Mbit/s.

**Cause.** A doubt is judged by what the revision in force tells of those before it. The mesh file tells of none, and neither does a new revision 1.

| Option | Outcome |
| --- | --- |
| A revision settles nothing that may have been set under a higher number | On paper: the next signer's revision 1 has that number, and an upgrade in the same restart has noted none |
| Withhold every number in doubt at a withdrawal | On paper: it empties fields whose unit never changed |
| **Read the withdrawn revisions at the start, and mark the numbers that they can have given another unit** | Taken |

**Fix.** Such a number is stored as `astray`, and is missing until it is set again. A withdrawn revision that has a trusted successor is left to that one's lineage.

**Tests.** `TestWithdrawingASignerGivesNoNumberAnotherUnit` and `TestANumberThatWasSetWithoutTheFilesUnitDoesNotTakeItAtAWithdrawal` in `daemon`. On real processes the number is now missing, both as a `--record` and from `b1624841`.

**Cost.** After a withdrawal, `--same-units` no longer brings such numbers back.

**What is left** is [2780](2780-late-revision-looks-older.md): a router that never held the withdrawn revision cannot know of it.
