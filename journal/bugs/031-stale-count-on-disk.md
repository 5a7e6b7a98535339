# 031: a stale usual_count after a crash

Status: open, tried.

**Known from** the project's own records. A router whose writes are spent restarts alone, and compares with an older count.

**Cause.** A count can change more often than the 22 writes of a day, so no rule can keep every disk current.

**Tried.** [133](133-first-router-up-overrides.md) lets any later disk on the side correct it. What is left is a side of which every disk is stale.

**Test.** `TestADiskHoldsTheCountHoweverOftenThatChanged` in `internal/protocol/labeltest` is expected to fail.
