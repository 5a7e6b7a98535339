# 1623: a late pass takes records from behind a one-way cut

Status: fixed. Routers that had to be out were counted.

**Found by** a model [reading the changes](../fourth-reading.md). Seed 47544 shows it at `7dd1ba56`.

**Cause.** A one-way cut begins E/24 before an epoch's end, and lasts 0.268 E. Two routers behind it hand in to an executor there. The other mixers are starved, and still in their pass at the heal, when that executor forwards the records.
Mixers compare only their winners of the epoch's last slot and the next, and both of those had seemed shared.

**Fix.** A mixer that a link denies having heard in the slot after those, and that lacks vouchers for it, no longer agrees with the rest. That changes only a pass which is still running E/6 after the end.

| On top of the fix of [1622](1622-a-queue-hides-a-one-way-cut.md) | Before | After |
| --- | --- | --- |
| That history, 300 seeds from 47600, which guided nothing: wrong runs | 8 | 0 |
| Its answered share | 41.5% | 41.6% |
| 71 scenarios of the swarm from 4800000, of up to 60 routers | 82.0% | 82.0% |
| The real day at 200 routers and 40 s, 12 seeds from 47400 | 97.8% | 97.8% |

No larger mesh was played.

**Test.** `late-pass-outlasts-a-one-way-cut`, in `starved_cuts_test.go` of `sim`.
