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

## A second round

We printed each router's links and evidence for the slots of a wrong answer. Most of what had passed for a missed mark had another cause.

| History | Cause | Rule now |
| --- | --- | --- |
| `cuts-overlap` served 25 of 24 routers, in 1 seed of 240 | Not the verdict, but the bound. Two whole families called each other, and were parted before any sketch had crossed. The one that matched the candidate sealed it | A call carries the term of the caller's balance. It costs 4 bytes, and only if that is not zero |
| `cut-down-one-by-one` lost an id, in 1 seed of 400 | The only mixer waited for one that the cut had taken | After a cut, a mixer whose few others all stay silent serves alone. One that asks for a reservation is no longer waited for |
| A one-way cut covers the last slot and the next, and heals before the pass closes | The last slot seems shared, and a testimony ends there | If the router or its judge changed sides in the next slot, a late hand-in is a doubt |
| A one-way cut shows in one slot, without a mark | The winner behind it was in office, or had no link across | A router's own signs of such a cut, or its judge's, stand for the mark, in the verdict and in serving |
| A router behind a one-way cut has a probe answered | The reply came late, from one that had slept behind the same cut | Asks in vain to links that do not hear keep the mark |
| Routers served another side's answer after a pause | Its mixers had slept until the measure was forgotten, and a blank one agrees with all | A mixer keeps the measure that it opened with |
| A router searches for its side from the slot of a cut | Its silence passed for proof | Not if it began as the judge lost its winner and half of its links |
| A joiner is out under 60% loss, in 1 seed of 264 | Its judge had three clean slots amid the loss | No slot between two lossy ones is sound |

Short scenarios with a one-way cut of 0.25 to 0.3 E, and in most a second fault, on 3 to 30 routers:

| Rules | Scenarios | Wrong |
| --- | --- | --- |
| None | 3,569 | 16 |
| The three for one-way cuts, in the verdict only | The same | 10, of which 8 served a count that had rightly left them out |
| All | 2,982 new ones | 0. One of the 10 stays wrong |

The last three rules of the first table were each checked on one seed only. `cut-down-one-by-one` lost no id in 1,000 new seeds.
The real day at 1,000 routers (12 seeds, 324 ids) lost 1 id before these rules for the verdict and 2 after, at the same 179 B/s. That is too few to tell them apart.

**Wrong guesses.** We first let only a prompt reply take a mark away, and took any link's word that it did not hear. The real day then lost 6 ids: slow lines kept their marks, and lossy ones gave the signs.

## Left

- **Two histories that look the same.** A line loses 70% until an epoch starts, and by chance no beat comes in the two slots before. Or it is down from before those slots until E/20 into the epoch.
  The first router must be in and the second out. Doubting both would doubt every blackout that ends there, which we estimate at one router in 700.
- A router that is still searching for a minority when an epoch's history begins has asked in vain, and is left out (`swarm:11108064`). Its testimony is that of a router whose line was down
  until the same moment, which must be out. Doubting both would keep a large minority from ever answering, since some line is always coming back. The slot in which the silence began would tell most of them apart, but no hand-in carries it.
- Two mixers behind a one-way cut served the other side's answer for the epoch in whose last slot the cut began. They held each other's records, and so took themselves for counted: see [last-causes](last-causes.md).
- A call carries a term for one step. A group of whole families that matches a wrong candidate, as do all of its partners, could still seal it if it were parted at that moment. We have not seen that.
