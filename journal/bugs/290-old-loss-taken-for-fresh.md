# 290: a side that passed under half took its old losses for fresh, and refused

Status: fixed.

**Found by** CI. In `TestCase/sole-mixer-blacked-out`, seed 55017584, seven routers refused three ids running. It came with the [wary passes](../wary-passes.md), and was never released.

**Cause.** When a count passes under half of the recent most, the label dates a new fall from that size, however long ago the side had it. Here five of 12 had been dead for epochs when two blackouts made the count 5. The next passes read the fall as "half have just gone", which explains any silence. So they doubted a router that had had a blackout, and one doubt among six leaves no count.

**Fix.** The memory notes how far the side had already slid (`SlidTo`), and a pass goes by `Memory.Lately`. A real fall counts as before, and the label is unchanged.

**Rejected.** Going by the fall's `Base` needs no new field, but would overlook a real second fall, as from 7 to 3. The last word and the canvass were suspected too, but in this seed every term came from a voided proof.

**Tests.** `TestPassingUnderHalfMakesNoOldLossFresh` in `internal/protocol/scope`, and that seed. It was not run on real processes.

| 3,000 seeds of the case, from 20000 | Wrong | Slow to recover | Answered |
| --- | --- | --- | --- |
| `3d43e06` | 0 | 5 | 92.4% |
| Before the fix | 0 | 24 | 89.8% |
| After it | 0 | 17 | 90.2% |

The rest is [291](291-blackout-just-after-a-fall.md). The swarm's 388 scenarios of up to 40 routers from seed 7700000 have no wrong answer and 86.8% answered, with the fix or without.

**Cost.** A few bytes in the memory, for four ids after such a fall.
