# 2070: the advice of restore left a node that cannot start

Status: fixed.

**Found by** a model testing the commands, on real processes.

**What happened.** After a key replacement, a node that was restored and started as the command said ended at once.

**Cause.** The text left out `key settle file`.

**Fix.** It names that step, with the folder. A folder that has retired the backup's key now keeps its own ring, and needs no step.

**Test.** `TestARestoreUnderTheCurrentMeshFileRevivesNoKey` in `internal/daemon/durability`.

**Cost.** A restore no longer undoes a `key retire`; `key install` does.
