# 286: wrong clocks on most routers can still move a revision

Status: partly fixed; the rest is an assumption.

**Found by** the model that fixed [118](118-wrong-clock-moves-a-revision.md), as that fix's limits. It was not played on real processes. The first point is fixed, and the second is now among the stated assumptions, which is no fix.

- After a power cut with unset clocks, the earlier questions came back until the time did: if only a minority had answered under the revision, if most clocks are never set, or in a mesh of one that restarted while it waited.
- If most clocks are ahead alike, a waiting revision applies early, and stays when they are set right.

Each answer names its revision, and is exact for it.

**Cause.** A revision was kept in force only once a majority had answered under it, by most clocks. The first three never get that far, and the last does by mistake.

**Fix of the first.** Keeping it for good on less evidence had caused [258](258-one-fast-clock-begins-a-revision.md) and [259](259-lone-founder-begins-a-revision.md). So any answer now gives a second, weaker mark, which holds only while mesh time is no date. Peers take it over only then, and an answer at an earlier date clears it. It costs such a router one write for each revision, and no bytes.
One clock in a larger mesh gives no mark: a lone router with a right clock reads like one with a fast clock, which must not revise the others.

**Why the second stays.** Clocks that were ahead and are now right leave the same disks and votes as clocks that were right and are now behind. The revision must go back in the first case, and stay in the second (bug 118), which a power cut makes far likelier.
[Runs of mesh time](../ages-of-values.md) would tell a leap back from a power cut, but not from most clocks going wrong while they run. Holding a revision back after a leap ahead would delay it after each stale boot, by a different time on each router. Neither was built.

**Tests.** `TestARevisionThatWasAnsweredUnderOutlastsUnsetClocks` and `TestAMinoritysFastClocksLeaveARevisionWaiting` in `internal/protocol/mixing`. `TestClocksThatWereAheadAlikeLeaveARevisionWaiting` is expected to fail. The reproductions of 258 and 259 still pass on real processes.

## An independent reading

A model that wrote none of this agrees that no fix is possible. A revision is due at a date, and the mesh has no source of dates but its clocks. Move most of them ahead alike across a restart, and each router reads just what it would on that later day.
Counting a delay by uptime would fail at the first power cut, and a time server would be the server that the mesh must do without. Each answer is exact for the revision that it names, and bears the date at which that was due. So this is an assumption, and no wrong figure.
