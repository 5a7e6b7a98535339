# 346: the guide's backup and restore took a bad file for an absent one

Status: fixed.

**Found by** a model testing the operator's tools. With one bad inode, a backup lacked the record and a restore removed the node's. Both reported success.

**Cause.** `test` cannot tell an error from absence.

**Fix.** Both go by the folder's list of names. The backup skips only what is known to be no file.

**Test.** `TestAFileThatCannotBeExaminedIsNotTakenForAbsent` in `internal/daemon/durability`.

**On the way.** My first restore matched the lines that `ls` printed. A model testing the fixes pasted it into a shell where `ls` was an alias, and it emptied the data folder. It now takes the shell's own list, and stops unless `token` is in it: `TestARestoreDoesNotRestOnHowTheShellListsFiles`.

**Cost.** A dangling link in the folder fails the backup.
