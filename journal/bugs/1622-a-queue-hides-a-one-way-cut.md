# 1622: a queue hides a one-way cut

Status: fixed. A router that had to be out was counted in two ids.

**Found by** a model [reading the changes](../fourth-reading.md), at `7dd1ba56`. A one-way cut lasts 0.264 E, while 36 of 40 routers are starved.

**Cause.** Only one slot of that cut shows. The router had asked in vain in it, and its links denied having heard it. Next to a queue that is no proof, but `lostToAQueue` took away the slot's mark too. The other rule that marks it was off, since the line seemed lossy.

**Fix.** That rule also holds on a lossy line, if a link has denied it and the router has asked in vain. It is then in doubt.

| By itself | Before | After |
| --- | --- | --- |
| That history, 100 seeds from 47300, which guided nothing: wrong runs | 11 | 0 |
| Its answered share | 69.2% | 65.2% |
| 71 scenarios of the swarm from 4800000, of up to 60 routers | 82.0% | 82.0% |
| The real day at 200 routers and 40 s, 12 seeds from 47400 | 97.2% | 97.8% |

No larger mesh was played.

**Test.** `one-way-cut-beside-a-queue`, in `starved_cuts_test.go` of `sim`.
