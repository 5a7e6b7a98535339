# 316: a key step hung every write if the mesh file came through a named pipe

Status: fixed.

**Found by** a model testing the operator's tools. 3d43e06 does not.

**Cause.** The fix of [101](101-second-key-change.md) reads the file again, and opening a pipe waits for a writer.

**Fix.** Only a regular file is read again.

**Test.** `TestAKeyStepDoesNotWaitForAMeshFileThatCameThroughAPipe` in `internal/daemon/durability`.

**Cost.** Nothing measurable.
