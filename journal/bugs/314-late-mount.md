# 314: a disk that was mounted after the start had its record overwritten

Status: fixed. What is left: a node whose folder is made anew takes no writes until it is restarted.

**Found by** a model testing the operator's tools. The node started on the empty mount point with `--record`. When it came to date those values, it wrote them over the confirmed ones. 3d43e06 does so too.

**Cause.** The lock is on a folder and writes go by path. A late mount was noticed only if the mount point had been read-only.

**Fix.** Each write checks that the path still leads to the locked folder, and again once its temporary file exists. If it leads to another with a node's files, the node leaves politely and starts afresh from those, in the same process. Only refusing would have left it handing in a record that is not its own.

**Test.** `TestAFolderThatIsMountedLateIsReadAndNotOverwritten` in `internal/daemon/durability`.

**Cost.** Two `stat` calls after each result and four for each write. A folder that is removed and made anew under a running node takes no writes until a restart.
