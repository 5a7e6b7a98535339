# 036: since or joining wrong amid overlapping cuts

Status: open, tried.

**Known from** the project's own records. `joining` was wrong in 2 of 18,212 scenarios, and `since` in two older seeds.

**Cause.** Not traced. `joining` is too low if a joiner's entry is lost, since joiners raise no doubt.

**Tried.** Joiners amid two overlapping cuts (400 seeds) and joiners whose mixer dies after a short cut (300) gave no wrong answer. Nothing was changed for it.

**A false lead.** `swarm:2000000030539` was convicted for its `since`, which was right. The side was short from 1, whole at 3, lost ten routers, and said since 3.5.
The checker had let its duty go on from a router that came back from a cut, and so skipped the answer for 2.5. Another router still held that, and it passed for a larger side's, short since 1.
The checker now also knows a side's past by what most of its routers carried, which leaves a side fewer answers to go on from. The same run then has 0 wrong answers for 81. `TestASideIsNotBoundByItsOwnPastThoughItsDutySkippedThat` in `internal/lab/check` has the case. The two older seeds were not replayed.

**Test.** None: there is no history that fails.
