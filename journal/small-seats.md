# Small seats

A claim costs the whole mesh three or four ids. Seats only split, so with `turn = 1` they dwindled to one or two keepers, and the next crash forced a claim.

**Decision:** a seat with fewer than three able routers merges with its siblings, by consent. The thresholds stay. A handover at a polite leave is left as a patch.

## The merger

It is the renewal's two-phase commit with several Configs that end. The short seat's proposer needs pledges from most keepers of each.

- **A sibling need not be a leaf.** The proposer asks the keepers beyond its last bit for their seats, until those share out that whole side (at most 6 seats and 512 routers). All end at once, so no pass sees half a merger.
- **There is one heir.** Its line is the sum, so the shape holds. If it is large, its next review splits it by a full roll. For those two passes, able routers beyond five swap no halves.
- **Each seat gets the heir with its own tag as the parent.** A tag leaves out the parent, so the copies are one Config, and routers follow it as they follow any renewal.
- **A pledge to another seat's proposer needs its own release,** since that sends no Sync. Past the deadline the keeper repeats its pledge, and a proposer that has given up that very pass answers `Withdraw`.
  "I am not proposing" is not enough, as the proposer may have committed: the test of random histories finds that fork, and the one of counting only the proposer's own seat.
- A short seat asks at a random moment, or two short siblings would refuse each other in every pass. It merges only in a settled ring.

## Each option by itself

Share of ids answered, and bytes sent a router and second. None of these runs had a wrong answer. All have an epoch of 48 s.

- *Churn* is `churn-heavy.json --nodes 60 --epochs 30`, seeds 1 and 2.
- *Day* is `real-day.json --nodes 25 --epochs 8`, seeds 1 to 20.
- *Rolling* is 14 routers that restart politely 5 s apart and are down for 1 s, seeds 1 to 20. A few seeds lose an epoch or more, so it is good to about 5 points.

| Option | Churn | Day | Rolling |
| --- | --- | --- | --- |
| Before | 85.5%, 622 | 99.0%, 512 | 83.1%, 728 |
| **Merge under three keepers** | 98.9%, 635 | 99.3%, 507 | 87.5%, 770 |
| Keep a silent third keeper that nobody can replace | 87.3%, 654 | 98.0%, 514 | |
| Split into four and four (up to 7 keepers) | 92.6%, 676 | | 86.1%, 881 |
| Split into five and five (up to 9 keepers) | 98.9%, 791 | 98.6%, 736 | 85.9%, 1,036 |
| Merge, and split into four and four | 99.3%, 689 | 97.5%, 612 | 85.3%, 938 |
| Hand over at a polite leave | | | 93.1%, 569 |
| Hand over only in a seat of two | | | 89.2%, 672 |
| Merge, and hand over | | | 91.4%, 638 |

Five keepers for three in large seats, on `replay/real-machines.json --nodes 2000`, seed 1: both answer 100%, and the bytes rise from 92 to 149.
On `real-machines-heavy.json` three answered 32% (with 3,195 wrong answers, at that commit) and five 0%, at 577 bytes for 166. More keepers add to the load that makes keepers slow.
The merger changes neither run. Nothing here has 35,000 seats, so this does not say whether that size needs five.

Replacing a dead keeper sooner was not tried. A review follows the close, and the next window opens 1.4 s later: too soon for a commit and for telling the routers.

## What landed, against `0222898a`

| | Before | Merger | And forswearing |
| --- | --- | --- | --- |
| Swarm 700000, 12,000 epochs, up to 60 routers (955 scenarios): wrong | 29 | 29 | 29 |
| The same: answered | 85.6% | 86.6% | 86.7% |
| `churn-heavy.json --turn 1` | 70.3%, 873 | 97.3%, 877 | 97.3%, 877 |
| `churn-heavy.json` | 90.3%, 447 | 99.5%, 362 | |
| Bad days at 120 routers, seed 1: crash | 65.7% | 93.5% | |
| random-cut | 80.2% | 96.4% | |
| reboots | 71.0% | 97.7% | |
| region-cut | 43.1% | 52.7% | |
| Rolling, seeds 1 to 60 | 89.0% | 82.1% | 90.0% |

On the commit that it landed on, churn went from 86.1% to 97.7%, the day from 94.3% to 95.3%, and rolling from 81.7% to 93.8%. Swarm 800000 (195 scenarios) went from 3 wrong to 1.

The wrong scenarios are partly other ones. On an earlier commit the same swarm had 30 wrong without the merger and 35 with it. Those that are new were not traced.

**The merger by itself made rolling restarts worse.** Two survivors of a seat took turns: one claimed it, met the other and resigned, and then took up the dead Config again, having forsworn only its claim.
That seems likelier in a union of five. A claim now forswears the Config that it replaces.

## The handover

`patches/a-leaver-hands-over.patch` has a leaver commit its Config without itself. With the merger, and without forswearing, rolling answers 90.9% over 60 seeds. **It is not sound with five keepers.**
A keeper that has pledged refuses the handover, but `inherit` takes it from any fellow's Directions. Say that a leaves, b takes the handover, and c commits other heirs with the pledges of d and e.
If d and e miss that commit and hear from b, both lines have a majority. A Config would have to say that it is a handover. This is reasoned, and no test shows it.

Rolling restarts 5 s apart still cause claims: a replacement takes 8 s from the review, and a seat of three cannot lose two. In about one seed in twelve, over 30% of the answers are lost. In the one that was traced, all routers were in doubt for an epoch.
