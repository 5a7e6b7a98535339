# 190: the spare keys were ignored if the others were gone

Status: fixed.

**Found by** a model testing the fix of [62](062-one-copy.md). With `keys` removed, as the guide advises for an unreadable file, the retired key was in use again.

**Cause.** A choice: removing `keys` was meant to stay a way back to the mesh file. But a file system's repair removes files too.

**Fix.** The spare serves whenever `keys` is damaged or absent.

**Test.** `TestTheSpareKeysServeIfTheOthersAreGone` in `internal/daemon/durability`.

**Cost.** Forgetting the keys takes removing both files.
