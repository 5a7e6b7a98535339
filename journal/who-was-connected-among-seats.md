# Who was connected, among seats

Wrong answers of the new engine were traced, sorted by cause, and mended at the invariant that each broke. **The swarm was then wrong in about 3% of its scenarios.** [Seats](seats.md#where-it-stands) has the latest rate.
All runs are simulated, with `--engine seats --epoch 48s`, and the swarm has `--max-nodes 60`. Other parts of the engine changed between the rows, so only figures within a row compare.
A count of wrong scenarios has a noise of about 4, and any change redraws which seeds fail.

## The mends

| Mend | Broke | Shown by |
| --- | --- | --- |
| A pass goes on from the largest memory only if the newest is of a side of half or less. A count that rose by one had gone on from a stale memory, and lost the fall | Label | Real day at 200, seeds 2, 3 and 5: 4,981 wrong answers, then none (with the next) |
| A side that stops being whole is settled as of its last whole answer. A recalled memory had passed for a side that wrote the missing off | Label | The same |
| A router with seeds and no contacts is not alone without proof. A pass that ends late needs silence for its own epoch | 4 | Real day at 1,000, seed 3 |
| A router that is alone goes by its shape. It had kept the mesh's name, and so came back counted | 5 | Swarm 600101 |
| One pass that a single keeper settled before a renaming is a doubt, and no absence | 4 | 600060 |
| The rows of a keeper that has not shown that it hears are doubts | 5 | 600315 |
| After general loss, a pass that lacks over 1% is not settled | 1 | Reasoned from 600028 |
| A router that will make no last call takes its entry back | 5 | 600318, 700048, 700052, 700412 |
| A ring that loses over a quarter waits, however few that is | 4 | 700028, 700167 |
| `ring.Later` is a total order | 7 | Its property test |

| Seeds, epochs | Change | Wrong | Answered |
| --- | --- | --- | --- |
| 600000, 6,000 (the traced ones) | The fork, general loss, and both excuses below | 16 to 10 of 473 | 86.5 to 85.3% |
| 700000, 8,000 (new) | Those, and silent keepers | 18 to 13 of 633 | 86.8 to 85.5% |
| 800000, 8,000 (new) | Taking back, the quarter and the shape, on top | 16 to 18 of 624 | 84.3 to 84.4% |
| 900000, 3,000 (new) | At d237ddf0 | 6 of 236 | 88.1% |
| 910000, 1,500, `--turn 10` | At d237ddf0 | 6 of 118 | 86.5% |
| 920000, 1,500, `--turn 1` | At d237ddf0 | 4 of 121 | 85.6% |

So taking back and the quarter end the seeds that showed them, and **no gain in the rate was measured**. They stay because each closes a hole in the argument.
At e21ba4bb the real day at 50,000 (2 epochs) had no wrong answer. Shortly before it, neither had the four bad days at 1,200, nor the region's cut at 3,000 (seed 11, 86% answered).

## What failed

- **No excuse for a silence unless the ring settled every pass meanwhile.** It was in the first three rows, and is taken out again. With 500 routers of which 14% lose 32% or 68%,
  one unsettled pass made doubts of all poor lines for an epoch: 61 and 64% answered, for 93 and 95% without it. Keeping the excuses that had already stood gave 61 and 68%.
  The swarm did not show this, so play a change of `coverage` on many poor lines too.
- **No excuse for late replies if one was prompt meanwhile.** Resumed peers reply late all at once. `Line.Poor` now asks that they span E/12, which does the same.
- **Taking an entry back whenever nothing has come for the blur.** It ends 800636, but the real day at 25 fell from 96.3 to 95.6% answered (12 seeds), and its worst seed from 89 to 79%.
- **A flaw only for a clock that is off by a leap.** It changed nothing, since two slow clocks also count as deserted.

## What is left

This was the list at `49cfef8e`. [Receipts and returns](receipts-and-returns.md) goes on from it.

Each seed was wrong on the build on which it was found. Those marked ? were sorted by their finding, and not traced.

| Cause | Seeds | What would mend it |
| --- | --- | --- |
| A line that is slow and lossy, but not poor, spends its budget and makes 3 or 4 tries, not 30 (invariant 1) | 800062; ? 800674, 800723, 800735, 800739 | More free tries, which must not feed an overload |
| A lone keeper or a tiny ring takes over E/4 after a heal to find the others, and is out for too long | 700197, 700347, 700405, 600532; ? 700147, 800014, 800064 | A quicker search |
| A router in a one-way cut spreads its tries over so many keepers that none sees it deaf | 800636 | Keepers that pool their unanswered acknowledgements |
| Two routers behind a dropped uplink never meet, and each counts 1. **This can happen on the real day** | The real day at 400 with 20 drops a day and 14% poor lines | Contacts within a building |
| A joiner finds no seat under heavy loss, and `joining` is too low | ? 600396, 600521, 800658 | |
| A router serves the mesh's answer, as not covering it, as a second cut begins | 700580 | |
| Not traced | 33055, 1000000004160, 800476, 800657, 800701; 900007, 900023, 900045, 900092, 900105, 900159 | |

Of the old label histories (`go test ./internal/protocol/labeltest -run . -seats`) 54 fail, the same with and without the mends of the label. They were not traced.

The real day at 25 answers 96.3% with a p99 of 18 s (12 seeds of 30 epochs, none wrong), short of 98% and 15 s. Three things refuse there:

- A keeper whose clock is disputed flaws the pass for the whole mesh, although its fellows listened.
- Odd routers come and go. Three at once are a possible cut, and each one that returns is "still arriving".
- A router or a keeper that misses its acknowledgements is a doubt before it has evidence of its own fault.
