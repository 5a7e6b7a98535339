# 370: among many one-way paths, one crash stops the answers

Status: fixed.

**Found by** a model testing the fix of [731](731-one-way-site-left-out.md), on real processes. Ten of 40 routers did not hear ten others, and the mesh answered. After one other crashed it refused 22 of 24 ids, where it had refused 3. No answer was wrong.

**Cause.** An unheard mixer speaks for strays in every pass. The count is then compared with the last answer's, which a refusal never renews.

**Fix.** None. We tried heeding such word for only four ids after an answer. That brings 731 back, since such a site stays apart for longer. A refusal is the lesser fault.

| In the simulator | Ids refused after the crash, of 256 | Runs of 731 with a wrong count in 11 ids, of 100 |
| --- | --- | --- |
| Without the fix of 731 | 1 | 87 |
| With the limit | 41 | 84 |
| As built | 157 | 7 |

**Test.** `TestACrashAmongOneWayPathsCostsFewIDs` in `mixing`.

**On the way.** An untried way: the unheard mixer could say what count it has converged on, which differs only in a second circle.

**Cost.** None.

**Since then** a mixer names another circle only if no chain of round trips leads to its token's owner ([732](732-one-way-site-amid-loss.md)), and none speaks for strays because one partner does not hear it. Ten seeds refuse 3 of 160 ids, for 82.
