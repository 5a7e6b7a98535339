# In, out by proof, or in doubt

**The problem.** A mixer dropped any record whose history strayed from the measure, unless one of seven cases doubted it. Once the swarm drew bursts of
mesh-wide loss, a swarm of only cuts, pauses, restarts, loss, delay and replays (the *narrow swarm* below; up to 50 routers) had a wrong set of routers in 29 of 1,971 scenarios.
23 of those had a burst. We printed each testimony beside the measure and the verdict, which named every cause.

**The decision.** `presence.Judge` is one pure function, and doubt is its default. Out needs a pause, asks in vain, or another winner in office, in a slot that the judge saw to be sound.
Two refusals stand behind it: mixers that saw loss add to the pass's strain, and a side that has just lost much of itself waits for its fourth id.
Vouching, hearsay, the rewriting of slots, the list of strays, `Unbroken`, `Unsure`, `Regrouped` and the rule for second-hand results are gone.

## Each step

| Narrow swarm | Scenarios | Wrong set | Answered |
| --- | --- | --- | --- |
| Before | 1,971 | 29 | 78% |
| The verdict, the wait, and loss as lost first beats among links that were heard | 1,538 of the same | 6 | 68% |
| Loss as under a third of all links clean; a judge that saw it takes no silence for proof | The same | 1 | 72% |
| Later steps, new seeds, up to 30 routers | 3,008 | 1 | 71% |
| All steps, new seeds | 1,226 | 2 | 70% |

The first two rows bundle their rules, and other parts of the engine changed meanwhile. The price is the answered share under such faults. Each row below is one history, amplified.

| History | Rule | Seeds wrong, before and after |
| --- | --- | --- |
| Replays fill a blackout | A beat that is two slots late fills nothing, and neither does a reply (with the verdict itself) | 27 of 84, 0 |
| A cut shows only in the last slot, and heals before a slow pass closes | Once the next slot is over, the last one decides alone | 12 of 42, 0 |
| A router restarts just before a heal | A winner in office fills the slot of its start | 8 of 42, 0 |
| A one-way cut under 20% loss | A lossy line needs no more evidence for a mark than others, since a false one is now a doubt | 10 of 140, 0; later 1 of 70 |
| A line is poor only before the epoch | There, only two slots without any beat are proof | 8 of 70, 0. With one such slot, 6 |
| A router restarts behind a cut, and a neighbour has the mesh's result | It must still have that result's winner | 3 of 56, 1 of 112 |

The real day at 10,000 routers (40 s, two seeds) answered 99.98%, with a p99 age of 27 and 31 s. At 3,000 (48 s, 7 seeds) it answered 99.2%, and the verdict doubted 7 records in 133 ids.

## Floods that one router starts

A router without links counted as a winner and stood at once, as does one that is back from a cut. Its rank spread as far as it outran the incumbent's.

| Option | `overload-passes` slow to recover | Beats, 10,000 routers with 100 times the drops |
| --- | --- | --- |
| None | 2 of 28 | 35.8 B/s |
| A router without links waits | 7 of 28, so the earlier 2 of 10 was probably no chance | |
| **Those who await a better winner in office hold the rank back until that is overdue** | 2 of 28 | 32.6 B/s, with the other changes of that step |

The second rule covers every such router, and leaves an election alone. We did not find why the first slows the recovery, and did not measure at 4 million.

## Wrong guesses

- Counting only links that were heard tells loss from a cut neatly, but in a long burst senders stop asking, and the few beats that come are first ones.
- A spell is timed from a process's start, so we deleted the rule for a router that begins apart. It may be counted, but must not serve the other side's answer, so the rule came back as a doubt.
- We let a sole mixer ignore the loss that it saw. A burst that covers the mixers' meeting makes every mixer sole.
- A side that must be calm before its first answer never is, if one of its three lines is bad. It now answers after eight ids in any case.

## Left

- **Two histories that look the same.** A line loses 70% until an epoch starts, and by chance no beat comes in the two slots before. Or it is down from before those slots until E/20 into the epoch.
  The first router must be in and the second out. Doubting both would doubt every blackout that ends there, which we estimate at one router in 700.
- A router that takes five slots to find a minority of a tenth, after several cuts, has asked in vain and is left out. From inside that is a blackout.
- A one-way cut of just over E/4 shows only by a mark, and a mark can be missed.
