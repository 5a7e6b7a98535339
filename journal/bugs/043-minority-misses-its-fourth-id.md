# 043: a minority misses its fourth id if most of it fails just before

Status: open, tried.

**Found by** a model running the audit's `moves` ([fourth-id-on-real-processes](../fourth-id-on-real-processes.md)).

**Rate.** 120 of 120 seeds, when three of a side of five die within E/6 of that epoch's start. When they restart at once instead, 0 of 40.

**Cause.** The rest cannot tell that from a second cut.

**Tried.** [A patch](../patches/small-minority-answers-early.patch) ends it in that scenario, in 20 of 20 seeds, and reaches sides that have lost at most 24 routers. [79](079-overload-and-loose-floors.md) says why it is not applied.

**Test.** `TestOpenMissingAnswer/43-` in `internal/lab/sim`, expected to fail.
