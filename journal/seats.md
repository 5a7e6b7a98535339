# Replacing the engine: exact halves among seats

## The problem

`c128aa3c` answers the real day at a p99 age of 31 to 35 s, and on 500 machines with 100,000 processes it answered none of 13 ids. A share of the mass that is in one place makes that place a veto, and among thousands of mixers some place is always slow. The goal is 10 s among 4 million.

## The paths

Each was built far enough to measure. The patches apply to `c128aa3c`.

| Path | What it showed | Code |
| --- | --- | --- |
| Keep the engine | Silent on 500 machines. The release before it answered there, with routers missing | `c128aa3c` |
| Tune it: a shorter step, and fewer bytes | 18 to 27 s at 150 to 200 B/s, with more rules. The p99 is the step plus 8 s, which only a quicker pass can cut | [patches/tuning-the-mixers](patches/tuning-the-mixers) |
| Halves that check themselves | Sound, and a pass takes 3 s. With 2% of 1,500 mixers 1 to 5 s late, none of 18 passes was certified | [patches/halves-that-check-themselves.patch](patches/halves-that-check-themselves.patch) |
| **Exact halves,** as a prototype | 4.7 s at 112 B/s among 10,000, with true time and one mesh file. Wrong in 5% of small scenarios, and in 1.3% with eight blunt guards | [patches/exact-halves](patches/exact-halves) |

Only the last stands up to slow machines, since no half is ever in one place. It was written anew, in rooms; [docs/seats.md](../docs/seats.md) has the rules. `035b7a61`, tagged `seats-first`, is the first commit that does the main job on it, in the simulator and the daemon.

## Where it departs from the prototype, and why

| Choice | Instead of | Reason |
| --- | --- | --- |
| A path is any list of bits. A seat splits on a bit that divides it evenly, and drops a bit whose other side is dead | A prefix, and one seat widening over a dead sibling | Widening ejects the living seats beside it, and they all try at once. Dropping a bit leaves every keeper its routers. Among 64 bits one nearly always splits six able routers three and three, so with `turn = 1` all able routers can be keepers |
| Lines that only a majority can hand on, and their sum as the ring's shape | Naming a ring by its lowest seat's leader | That name was the prototype's weakest part. A shape differs between the sides of any cut by construction, changes at every claim, and stays through a split. One comparison then replaces its quarantines and rival seats' rules |
| Every keeper swaps, by asking | The leader alone, pushing | No result has to be handed round a seat, and nobody needs to know who leads. A half that answers an offer proves both directions |
| Each keeper takes a third of the routers | All go to the leader | The busiest router |
| The keeper marks a router as deaf when it has acknowledged it in vain | The router takes its entry back | Only the keeper can tell a one-way cut from a blackout that has just ended |
| At least 12 passes an epoch, whatever the step | Passes only at the step | They are the only proof of presence, and two must fit in E/4 |
| A step of E/12 | E/16 | The window of 2.6 s and the pass then end about when the next window opens, so most results ride on an acknowledgement |

None of these was measured against its alternative: they were argued before the code. The mends below were measured.

## The first mends

Wrong scenarios of the swarm at up to 60 routers, seeds from 1, at 48 s. These are the seeds that were traced, so they flatter; [fresh rates](#where-it-stands) follow.

| Change | Wrong | Answered |
| --- | --- | --- |
| As first written | 19 of 236 | 83% |
| A seat that can act beats one that cannot; a router that moves takes the new ring's memory at once; no answer from beyond a cut of several | 15 of 316 | 87% |
| An unsettled pass is proof only if its shape is in the ring's past | 7 of 316 | 87% |
| A keeper that is behind gets the outcome from its partners | 14 of 625 | 87% |
| Any router's reply is proof while seats are rebuilt | 9 of 316 | 89% |
| A control beside each silence; nobody is put out while loss is general | 8 of 625 | 88% |

The fifth took the region cut at 3,000 from 72% answered to 91%, on different seeds. A router whose seat has died otherwise has no proof until it is held again, which is too late.

## Where it stands

At `e5334afe`, with a 48 s epoch and a 4 s step. No mend was traced on these seeds, but for the one below.

**The swarm,** up to 60 routers, on the same seeds for both engines:

| Family, first seed | Scenarios | Mixers: wrong | Answered | Seats: wrong | Answered |
| --- | --- | --- | --- | --- | --- |
| General, 2050000 | 2,843 | 0 | 86.0% | **9** | 86.1% |
| The same with `--step 24s`, so with the mixers' ids | 2,843 | | | 4 | 86.7% |
| Operator, 2000000270000 | 506 | 0 | 84.3% | 4 | 91.4% |
| Homes, 8000000270000 | 275 | 0 | 76.6% | 1 | 86.0% |
| Label, 9000000270000 | 105 | 0 | 96.4% | 1 | 97.7% |
| Clocks, 1000000270000 | 156 | 0 | 83.9% | 0 | 79.1% |
| Ages, 1500000270000 | 142 | 1 | 85.1% | 0 | 81.0% |

So seats are wrong in 15 of 4,027, and the mixers in 1. At `49cfef8e` the general family had 56 of 3,747. Those 15 were not traced. Larger meshes are [wrong more often](receipts-and-returns.md#what-is-left).

**The days,** each `tidepool-lab sim FILE --epoch 48s`. The mixers' figures are of seeds 41 and 42, and those of seats of 71 to 73.

| | Mixers: answered | Age, p99 | B/s | Seats: answered | Age, p99 | B/s |
| --- | --- | --- | --- | --- | --- | --- |
| Real day, 10,000, three epochs | 100% | 31 s | 211 | 99, 97, 100% | 8.7, 9.8, 7.3 s | 101 |
| Real day, 100,000, seed 71 | Not run | | | **82%** | **22 s** | 114; the busiest 9,268 |
| Real day, mean of ten seeds: 1,000; 200; 25 | | | | 97.6; 98.2; 91.1% | 10; 13; 49 s | 155; 299; 704 |
| Crash, 2,000 | 91, 82% | 54, 54 s | 230 | 95, 93, 95% | 18, 19, 19 s | 138 |
| Reboots, 2,000 | 94, 94% | 53, 54 s | 244 | 99, 100, 84% | 11, 11, 66 s | 171 |
| Random cut, 2,000 | 92, 86% | 75, 74 s | 298 | 94, 95, 95% | 39, 21, 41 s | 145 |
| Region's cut, 2,000 | 86, 81% | 96, 140 s | 289 | 85, 90, 93% | 62, 56, 22 s | 206 |
| Replayed machines, 2,000 | 0% | | 592 | 100% | 7.6 s | 98 |
| The heavy replay, 2,000 | 0% | | 582 | 13, 34, 39% | 138 to 186 s | 187 |

One of those runs was wrong, and was not traced: the real day of 25, seed 104, with `--epochs 30`.

**The real day at 100,000 had answered 99.5% at `d8094eef`,** on another seed. The trace showed two causes.

- A keeper that was late to hear of its successors took that for a claim, and spoiled the pass for a third of the mesh. `0c8eae2e` mends that: six days of 10,000 then answer 100%, four of them unchanged, and this one 84%.
- One keeper founded its seat anew, presumably since the other two were dark, and the mesh lost 4 of 25 ids. One run cannot say how often that happens, or whether it has become commoner. Among 4 million it is 40 times as likely, so [more keepers](#not-built) must come first.

Also worse than at `d8094eef`: the heavy replay (59%), the real day of 25 (96%), and 15 B/s more at 100,000. The engine has 12,551 lines, and is to have under 10,000.

Seven of the scenario files miss their floors. Which ones changes with any change to the engine, since many are within an id of theirs.

## Wrong guesses

- **That size can tell the sides apart.** A pass with over half of the ring's routers seemed safe as proof, since no other can have had that. But the ring's size is only known after the smaller side has been counted into it: sides of 7 and 5 both passed. Half of the wrong seeds were this.
- **That a keeper always has the last outcome.** A new one submits to itself, so it missed one, took that for an absence, and put itself out.
- **That 32 unanswered calls show a dead seat.** At 75% loss a living one fails that once in eight times. With the control it has not happened in any test.
- **That late replies show the router's own line to be poor.** Where a share of all packets is delayed, every router saw that, and left itself out: the wrong rate went from 1% to 4%. It was landed without a swarm run.
- **That only plain routers need a budget.** Keepers' retries kept an overload up, at 2,962 B/s. Making them pay whenever no prompt reply had come for E/30 then starved them in a cut.
- **That the oldest stuck pass should drive the repair.** If a cut begins in mid-pass, others have settled that one, and the keeper took the silence for its own for 12 s.
- **That a doubt for each joiner without a seat is harmless.** They were four fifths of all doubts, and among 3,000 routers one doubt often costs a small region's fraction.
- **That eight bits of a Config's tag tell a router that its seat has changed.** One pair in 256 shares them, and those routers followed their old keeper into the smaller ring at a heal. The tag now depends on the pass.
- **That splinters settle because they ignore a rival while queued.** The rule against it gave 5 wrong scenarios of 474, with and without. It stays for the argument's sake.

## Not built

- **More keepers as seats grow in number.** Majorities are general, up to five.
- **Invariants asserted at every event** in the simulator. Only the renewal's small histories are searched in full.
