# The lab learns the step

An epoch of the seats ends every step S, a whole fraction of E, where it used to end every E/2. The checker, the simulator and the rig had E/2 built in.
This entry says how they grade any step, and what it took to make that quick.

Runs with 16 ids an epoch come from the prototype of exact halves, with its guards, at a 48 s epoch. Times are of one core, on a machine that was shared.

## Which ids count

| Option | For | Against |
| --- | --- | --- |
| The answered share goes by the ids at each E/2, as in the prototype | No allowance changes | Seven refusals in eight go uncounted, and an odd number of ids has no such marks |
| Every id counts, and so does each against an allowance | Nothing to convert | "At most one id lost" would mean 3 s, which nobody promised |
| **Every id counts, and an allowance of an id is E/2 of them** | The promises keep their time | Losses become fractions |

The prototype's cut of a region among 10,000 (seed 2) is wrong at the ends 2.4375 and 7.6875, and neither is a half epoch.

Blurs and deadlines were already written in time. These rules had counted ids:

| Rule | Now |
| --- | --- |
| Promise 7 and `max_refused` | In half epochs. With 5 ids an epoch, one fault allows 2 ids, not 3 |
| A minority's fourth id | The last that ends within 2E |
| A side may know the counts of the ids that it refused | From one refused id on, and each of them is worked out |
| A word starts the label afresh from the last answer before it | Half an epoch now holds several answers, and a whole fall. The last one is kept, and a fall that was seen before the word is forgiven |
| Where wrong clocks rule, an answer is held to the one before | To that of E/2 before. Otherwise four losses of 1.5%, a step apart, were no fall |
| A router that fails with all whom it reached, within E/10 | The simulator follows packets after every end. Those times overlap once S is under E/10. The prototype gave no such excuse between the marks |

The simulator polls after each end. The rig polls at its own rate, and fetches by id what a poll has skipped: with 5 polls for 8 ids an epoch, 30 real nodes showed 100% answered, as with 30 polls.
Few polls still inflate the age, to 4.3 s from 2.5 at p99, since an answer counts from when it is seen.

## Speed

I expected the truth of each id to be the cost, since that is the one part that grows with routers times ids. It is under 1 µs for each router and id, or 2% of the simulation.
The cost was the label, and the slowest runs were small: 11 routers took 19 s.

| Seconds of checking | 407 swarm scenarios of up to 60 | Seed 26 | Seed 38 | A region cut off among 10,000 |
| --- | --- | --- | --- | --- |
| Simulating, to compare | 15 to 19 | under 0.1 | 0.1 | 78 to 98 |
| With the step only | 43 | 19.5 | over 20 | over 780 in the prototype's trial; 53 among 2,000 |
| Each gap is crossed once, each fading is worked out once, readings are looked up by weight | 6.6 | 0.14 | 5.8 | |
| Readings are looked up by their falls too, and epochs share their sides' lists | 6.2 | 0.10 | 1.7 | 14.3 |
| Sorted merges, and nothing is counted over a side twice | 5.4 | 0.10 | 1.1 | 5.9 |

The first column leaves out seed 38. The causes were two squares:

- **Gaps.** Each answer that a router did not serve is a past that its side may go on from. For each such past, and again for each later id, the checker walked all ids since.
- **Readings.** Merged sides leave many duties that fit. Each was compared with every other, by `math.Pow` and by reflection.

On the seats themselves, checking is 3% of a swarm of small meshes, 3% of a region's cut among 5,000, and about 2% of the real day among 10,000.
In meshes of 1,000 or more, several epochs' truths are worked out at once. That was not timed on many cores.

**No grade changed.** 408 swarm scenarios on the default engine give the same report as `c128aa3c`'s checker, but for new keys. So do the 407 on the prototype that the slow checker could finish.
None of them has an operator's word; the table of cases and the simulator's tests of words cover that.

## Memory

A sighting took 32 bytes, and up to twice that with a slice's spare room. A run of 100 ids among 4 million would have kept over 13 GB of them.
It is now three varints, under 8 bytes, with times still in nanoseconds. Rounding to milliseconds would save three more, and could move a grade at a deadline.

## The full check on large runs

The simulator has always had it, since its witness names the set. Real processes name none, and with over 512 blurred routers their numbers were only held to each other.
Now the checker first guesses that the routers which ran from the very start to the very end are in, and searches from there. The made-up real day of 20,000 goes from all answers weakly checked to none.

Annealing alone failed on exact counts. Any single move changes five totals to mend two bins, so 7 wrong guesses among 2,500 left it stuck. Trading one router for another mends that.

This finds proofs, and convicts nothing new: an answer for which no set is found stays `weakly_checked`, since the search may have missed it. It has not met a large real run yet.

## Time to show

For each id the checker notes when 99% of the eligible routers served it or a later one. A change must be in the first epoch that ends over E/30 after it, and a start in the one E later.
So the figure is an upper bound, by up to that blur. It needs no events, and holds for a run in which no record changes.

## Tests

The table of cases keeps every verdict at 16 ids an epoch, with all its times three steps later. Eleven forgeries of a single id between the marks are convicted, at 5 and at 16 ids an epoch.
Of six faults put into the step's rules on purpose, the first tests missed three. One of those showed that my first rule for wrong clocks did not do what it said. All six fail a test now.

## Left open

- A router that has stopped still lends the answers that it never served, for the rest of the run. That is older than the step. It is lenient, and slow: a gap of over 12 E is crossed anew for each id,
  so 20 epochs of `churn-heavy` take as long to check as to simulate, 1.7 s. Dropping those pasts would be stricter, and may change grades of the default engine.
- Readings are not bounded. Seed 38, with seven overlapping cuts, takes ten times its simulation.
- Each distinct answer is kept whole, in about 10 kB. That matters only if thousands of routers answer for themselves in every id.
- A real node's own remarks are read twice an epoch, so they explain only some of the refused ids.
