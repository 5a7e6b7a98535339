# 136: a new key in the mesh file ended a true label

Status: fixed.

**Found by** a model testing the operator's tools. Seven of ten got an edited key and a restart, and said `whole`.

**Cause.** An unknown key was taken for another mesh of the same name, and the memory was dropped.

**Fix.** A new key alone makes no other mesh. That caused [280](280-moved-router-labels-a-namesake.md).

**Test.** `TestWhichFoldersKeepTheirLabel` in `internal/daemon`. The finder's script passes on real processes.

**Cost.** A folder that is reused to begin another mesh of the same name brings its size along. That errs toward `partition`, and `accept-losses` ends it.
