# 2789: routers that joined through one which lacked the revision stored `--record` in the mesh file's unit

Status: fixed. It came with the fix of [2161](2161-number-before-the-first-answer.md), and was in no release.

**Found by** a model testing the rebuilt [rules of units](../units-of-numbers.md), on real processes. A site was switched on at once behind a new gateway. Five of 12 numbers were missing, and 1,000 times off once the revision was undone.

**Cause.** A first record got its units for good as soon as the router was in step with one peer, which may itself be behind.

**Fix.** That rule is gone. The record follows the revisions that the router has, by its age, until most of the mesh has answered.

**A second form** came with the rebuilt rules. Under clocks that were earlier than the revision in force, a new record seemed older than that. Such a time now settles nothing.

**Tests.** `TestAFirstRecordIsNotDatedByEarlyClocks`, `TestAFirstRecordDoesNotGoByAPeerThatIsBehind` and the random histories in `daemon`. The finder's scripts pass.

**Changed test.** `TestFirstRecordsKeepTheUnitThatTheirMeshHadWhenTheyJoined` wanted the status to name the old unit. It may now say that the unit is not known, and the test also wants the answer to lack both numbers.

**Cost.** In a mesh with a revision, up to one more write of a new router's record. While mesh time is unset, a `--record` whose field has or may have changed its unit is missing.
