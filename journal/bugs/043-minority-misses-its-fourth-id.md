# 043: a minority misses its fourth id if most of it fails just before

Status: open, not tried.

**Found by** a model running the audit's `moves` ([fourth-id-on-real-processes](../fourth-id-on-real-processes.md)).

**Rate.** 120 of 120 seeds, when three of a side of five die within E/6 of that epoch's start. When they restart at once instead, 0 of 40.

**Cause.** The rest cannot tell that from a second cut.

**Test.** `TestOpenMissingAnswer/43-` in `internal/lab/sim`, expected to fail.
