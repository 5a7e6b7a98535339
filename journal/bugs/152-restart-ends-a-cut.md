# 152: a restart gave an outage a false end, or split it

Status: fixed.

**Found by** a model testing the clients and one testing the disk. The history was written during an outage, and the router restarted.

**Cause.** An open cut was saved as if it had ended at the write.

**Fix.** It is saved with `end_unseen` and the label's own time. If the first answer after the restart has that time, the cut goes on. A cut in an older file that ends within an epoch of the write is marked too.

**Test.** `TestARestartNeitherEndsNorSplitsACut` in `internal/history`.

**Cost.** A new key in the API, and two in the file.
