# Receipts, and sides that come back

**The problem.** Seats were wrong in 1.5% of the swarm's scenarios, and the mixers in under 0.1%. A healed minority served nothing for an epoch, which was the p99 age of both cuts.
All runs here are simulated, with `--engine seats --epoch 48s`, and the swarm has `--max-nodes 60`. [Seats](seats.md#where-it-stands) has the final rates.

Earlier mends had gone seed by seed, and the rate had stopped falling. This time all 56 wrong scenarios of 3,747 were traced before anything was changed.

| Cause | Seeds | Invariant |
| --- | --- | --- |
| A connected router's entry never arrived, and nothing made it a doubt | About 17 | 1, 3 |
| A router was out for longer than its fault lasted, or served an answer that lacked others of its own side | 9 | 4, 6 |
| A pass that ended late, across a heal, passed for a proof | About 10 | 5 |
| A router that could send but not hear was counted | 7 | 5 |
| A router served an answer from beyond a cut | 8 | 6 |
| The label, or `joining` | 5 | |

The swarm draws many cuts of just over E/4, so any proof that is dated a second too late shows.

## What was changed

| Change | Seeds | Wrong | Answered |
| --- | --- | --- | --- |
| None | 2000000, 3,747 (traced) | 56 | 87.3% |
| **Receipts.** A try says `Overdue`, which makes a doubt, and `Received` undoes that. Keepers read each other by a round trip after the close. A keeper with no proof for E/4 spoils its pass. In a seat with a late read or heavy loss, the last pass's silent routers are doubts | The same | 24 | 85.0% |
| A router takes the memory of the seat that it comes back to, if theirs have forked. A poor spell gets no E/4 of grace. Stale directions are dropped | 2005000, 3,769 (new) | 12 | 84.2% |
| Sides that answer on, receipts fitted to slow lines, [all tries](overload-among-seats.md) and [proved routes](reach-among-seats.md) | 2015000, 2,350 (new) | 16 | 87.4% |
| A move gives the entry anew. No stale or foreign answer is served unheld | 2025000, 2,344 (new) | 8 | 87.2% |
| A router that has never answered is in doubt, not out. A late pass that lacks 1% is not settled | 2030000, 2,346 (new) | 9 | 85.7% |
| A slow searcher is a doubt at any keeper. A silence is timed from its 15th call | 2035000, 2,804 (new) | 4 | 86.1% |

Other parts of the engine changed between the rows, so only the first two compare. The rules of the first change were not measured apart for wrong answers.
What each costs in answers, on 385 scenarios (84.7% with all): the silent as doubts 0.25 points, `Overdue` from the start after a miss 0.35, and the spoiled pass nothing.
On 469 others: doubting those that have never answered costs 0.07, and the late pass 0.2.

## Receipts nearly cost the real day

The swarm showed 2 points lost, and the change was landed on that. The real day at 1,000 had fallen from 98.6% to 82%, since one doubt there refuses a small region's fraction.

| Guess | Change | Real day at 1,000 |
| --- | --- | --- |
| Lines that lose 68% miss their acknowledgements. **Wrong** | Up to three spare copies | 82% |
| Blackouts end late in the window. **Mostly wrong** | No heed of a router first heard in the last 0.8 s | 86% |
| The packets showed lines with queues of 0.6 and 1.7 s | Any late acknowledgement is a receipt; all tries came in meanwhile | 96% |
| The same | The wait follows all acknowledgements, not only the first | 98.8% |

Two guesses were built before one trace was read. The spare copies stay: at 200 routers they give 99.1% for 98.5%, and cost 4 B/s.
The last row has a price. A line whose round trips take most of the window never says `Overdue` in time, so it is counted in the first pass of a one-way cut. With a margin of twice the usual wait, 2 of 2,350 scenarios were wrong so. The margin is now a quarter.

**Not built: a confirmation from every router in every pass.** It needs no timing, but by calculation costs 17 B/s and a third more packets, and 4 million would then be over 128 B/s.

## Sides that answer on

| Option | |
| --- | --- |
| Stay in both rings for an epoch | Not built. The seat, client, log and chain would all be held twice, and `joining` must be right in each |
| **One ring, with a second sum** for the routers that have come from one side | About 250 lines. The region's cut among 1,000 went from a p99 of 60 and 74 s to 27 and 29 s |

The hard part is to know that all of the side has come. Three rules were wrong:

- **As many as it had** served at once. Among 760, one straggler and one router back from a blackout cancel. Now all wait for E/6.
- **At least as many** counted a router that had left the same ring earlier, and been cut off since.
- **Within 2%** did so too, in sides of 50 or more. Now the sum carries the first and last pass that its routers knew, and they must lie within two.

A side's sum has no proof against a straggler that takes over E/6, if that is under 2% of it. The ring's own answer allows E/4.

## What failed

- **A router that has run in a rival ring for two passes is out, and not in doubt.** It gained 0.4 points, and the swarm went from 11 wrong of 1,571 to 28. Rival rings often run on one side of a cut.
- **Calling silent keepers twice as often,** so that a repair ends within E/4: 7 wrong to 11, and no more answers.
- **A pass that gives up on a half after 2 to 6 s,** answers nothing, and so proves the other seats connected before E/4 is over ([patch](patches/passes-that-give-up.patch) to `520245d6`). It aims at the stalls below.
  The swarm (1,083 scenarios) had 2 wrong either way, and answered 85.3% for 85.8%. The heavy replay gave 48, 21, 33 and 0% for 2, 37, 29 and 56%, and the region's cut was no better. Keepers probably leave out different seats, and so disagree on the shape; that was not traced.
- **Taking a fellow's rival outcome, and announcing it.** Two keepers swapped theirs for ever, in 4 of 3,769 scenarios. An outcome is now announced once.

## What is left

- **The start of a cut.** A side has E/4 from its last pass to end one again, and at the worst moment that leaves 8 s. A tenth of 2,000 needs about that. Whoever misses it is a doubt for an epoch, so the p99 of a random cut is 40 to 57 s in most seeds. A shorter step would give the margin.
- **Any stall of the ring for E/4** makes doubts of all for an epoch. That and overdue receipts are half of the swarm's missing answers.
- **Meshes of 60 to 700** were wrong in 4 of 150 scenarios: a slow and lossy joiner that took 0.7 E to find its seat, two routers behind a dropped uplink, a side of five, and one that may be the checker's.
