# 258: one fast clock after a power cut put a waiting revision in force for good

Status: fixed.

**Found by** a model testing the fixes of clocks and revisions. Seven routers booted with no time and the hub a year fast. After all had the right time, they kept a revision that was due in 30 days.

**Cause.** The fix of [118](118-wrong-clock-moves-a-revision.md) let any majority's answer begin a revision. But a majority may be on the time of its only set clock.

**Fix.** A router marks a revision as begun only if most of its voters' own clocks show mesh time.

**Test.** `TestOneClockBeginsNoRevision` in `internal/protocol/mixing`. The case passes on real processes.

**Cost.** Where most clocks are never set, revisions go by the epoch's id alone.
