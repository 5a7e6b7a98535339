# 031: a stale usual_count after a crash

Status: open, tried.

**Known from** the project's own records. A router whose writes are spent restarts alone, and compares with an older count.

**Cause.** A count can change more often than the 22 writes of a day, so no rule can keep every disk current.

**Tried.** [133](133-first-router-up-overrides.md) lets any later disk on the side correct it. A count that has stood for ten minutes may now take any write but the last. After a run of changes, as when a mesh is installed, the disk is current in ten minutes where it took up to six hours: `TestADiskHoldsTheCountSoonAfterARunOfChanges`.

**Left.** A power cut within those minutes, or after more settled changes than the day has writes, on a side of which every disk is stale.

**Test.** `TestADiskHoldsTheCountHoweverOftenThatChanged` in `internal/protocol/labeltest` is expected to fail.

**Cost.** The day's limit is the same. After such a write only a new label is sure of one, and its end may wait.
