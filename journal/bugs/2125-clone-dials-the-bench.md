# 2125: a clone took back the --join of a bench

Status: fixed.

**Found by** a model testing the fixes of backup and restore, on real processes.

**What happened.** A clone of a router that had been moved from another mesh, or that router after an unfinished write, dialed its former contacts. No release had this bug.

**Cause.** The fixes of 2053 and 2109 copied the `join` file's value without looking at its mesh.

**Fix.** They look at it.

**Test.** `TestNeitherAnImageNorAnUnfinishedWriteBringsBackAnotherMeshsJoin` in `internal/daemon/durability`.

**Cost.** Nothing measurable.
