# 108: the undo of a failed key step was confirmed and not written

Status: fixed.

**Found by** a model testing the operator's tools. `key use NEW` failed at the folder's sync, `key use OLD` was confirmed, and after a restart the router used the new key.

**Cause.** The refused file stayed in place ([61](061-refused-change-takes-effect.md)), and the undo was skipped because it matched the ring in memory.

**Fix.** A refused step is taken back at once, and every step is written ([106](106-retry-not-synced.md)).

**Test.** The three key steps in `TestEveryWriteAgainstAMishapAtEachSystemCall`, and `TestAnUndoIsWrittenThoughItChangesNothingInMemory`, in `internal/daemon/durability`.

**Cost.** A repeated step costs a write.
