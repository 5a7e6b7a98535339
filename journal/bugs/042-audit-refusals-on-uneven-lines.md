# 042: the audit's `real-day` and `large-cuts` refuse calm figures

Status: open, not tried.

**Found by** a model running the audit ([audit](../audit.md)).

**Rate.** 645 and 1,558 calm answers under seed 90417733. The simulator refuses 1.5% at that size.

**Cause.** Not traced on real processes; probably [41](041-ordinary-day-refusals.md).

**Test.** That of 41, which has the audit's size. The full audit is too long for CI.
