# 042: the audit's `real-day` and `large-cuts` refuse calm figures

Status: fixed in the simulator. One run in 16 of its scenario still refuses a calm id; that was not traced, and is counted under [41](041-ordinary-day-refusals.md).

**Found by** a model running the audit ([audit](../audit.md)): 645 and 1,558 calm answers under seed 90417733.

**Cause.** Not traced on real processes; probably [41](041-ordinary-day-refusals.md).

**After the fixes of 41,** at `c59a958`, `real-day` ran once under that seed. Its 700 processes gave all 9,743 calm answers, and none was wrong. The run failed for another reason, packets from a second port, which a fix of 64 sent at that commit.
It gave every calm answer in three more runs, the last at `cedb2af`. `large-cuts` there lacked 4,073 of 12,684, mostly in ids with a count good to 1% and no fractions, as doubts would cause.
Simulated with one such cut, six seeds answered 86%, and 89% at `d0d032c`.

**Test.** `TestASideSeldomRefusesLongAfterItsCut` in `internal/lab/sim`.

**Since [falls are judged by slot](../falls-by-slot.md)** and the hand-in was rewritten, none of 30 seeds refuses such an id. A build in between did in its first seed.
