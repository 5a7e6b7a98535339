# 286: wrong clocks on most routers can still move a revision

Status: open, tried.

**Found by** the model that fixed [118](118-wrong-clock-moves-a-revision.md), as that fix's limits. Each shows in every run of its test. It was not played on real processes.

- After a power cut with unset clocks, the earlier questions come back until the time does: if only a minority had answered under the revision, if most clocks are never set, or in a mesh of one that restarted while it waited.
- If most clocks are ahead alike, a waiting revision applies early, and stays when they are set right.

Each answer names its revision, and is exact for it.

**Cause.** A revision is kept in force only once a majority has answered under it, by most clocks. The first three never get that far, and the last does by mistake.

**Tried.** Keeping it on less evidence was the first fix of 118, and caused [258](258-one-fast-clock-begins-a-revision.md) and [259](259-lone-founder-begins-a-revision.md). Clocks that were ahead and are now right look just like clocks that were right and are now behind.

**Not tried.** While mesh time is unknown, a router could go by the revision of its last answer. Routers from different sides would then need a rule to agree.

**Test.** `TestARevisionThatWasAnsweredUnderOutlastsUnsetClocks` and `TestClocksThatWereAheadAlikeLeaveARevisionWaiting` in `internal/protocol/mixing` expect those four failures, and got them under each of 40 other seeds.
