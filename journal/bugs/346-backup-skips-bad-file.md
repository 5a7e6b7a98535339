# 346: the guide's backup and restore took a bad file for an absent one

Status: fixed.

**Found by** a model testing the operator's tools. With one bad inode, a backup lacked the record and a restore removed the node's. Both reported success.

**Cause.** `test` cannot tell an error from absence.

**Fix.** Both go by the folder's list of names. The backup skips only what is known to be no file.

**Test.** `TestAFileThatCannotBeExaminedIsNotTakenForAbsent` in `internal/daemon/durability`.

**Cost.** A dangling link in the folder fails the backup.
