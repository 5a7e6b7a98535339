# 2500: a router that nobody hears stops answering for itself beside one that hears nothing

Status: fixed. It cost that router answers.

**Found by** the audit on real processes, in `labels-16` with seed 990145832: router 6 had no answer for a calm id, two epochs after it was muted.

**Cause.** A probe from another router that gets no replies was taken for a sign of loss, unless that same router's probes kept coming for eight slots. A deaf router goes round its contacts, and comes by too seldom.

**Fix.** Any one router whose probes keep coming for eight slots shows that there is no such loss.

| Ten simulated runs of 16 routers | Before | After |
| --- | --- | --- |
| Ids that the mute router answers, of 50 | 35 | 49 |

The same audit then passed on real processes, with all 578 calm answers.

**Cost.** None seen. `alone-in-heavy-loss`, `pairs-in-heavy-loss`, `cut-gives-way-to-loss` and `lines-turn-lossy` answer the same shares on 16 new seeds each, with no wrong answer.

**Test.** `TestAnotherUnansweredRouterShowsLossOnlyIfNobodyIsHeardSteadily` in `sampling`.
