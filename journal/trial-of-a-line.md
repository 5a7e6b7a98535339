# The trial of a line

All figures are from the simulator.

## The problem

With [the firm proof of a silence](firm-silence.md), `TestCase/lines-turn-lossy` answered 81.9%, for a floor of 85%. Three of its 30 lines lose 90% for four epochs.
We printed each doubt that reached the last attempt of a lost id. These are 40 seeds from 39100, and for the last column from 39300. None had a wrong answer.

| | Old proof | Firm proof | Trial, first draft | Trial |
| --- | --- | --- | --- | --- |
| Answered | 87.3% | 80.0% | 91.4% | 90.3% |
| Ids lost, of 600 | 42 | 90 | 15 | 22 |
| With a judge's verdict of doubt | 29 | 85 | 13 | 16 |
| With only a router's own doubt | 13 | 5 | 2 | 4 |
| Not traced | 0 | 0 | 0 | 2 |
| Lost in the first id of the loss, the next seven, and the last two | 7, 19, 16 | 6, 31, 53 | 6, 1, 8 | 7, 6, 9 |

So all of the fall was in verdicts. Such a line still brings a beat in most slots. Its router has company then, often under another winner, and does not insist.
The old proof took 12 vain probes in such a slot for proof. The firm one takes none from it, and each such slot ends a run of asks. The history strayed, and proved nothing.

## What was tried

| Option | Outcome |
| --- | --- |
| A lossy line asks faster in the pass | A wrong guess, since the records did get through: 79.7% for 83.1%, on 20 seeds from 30600 |
| Add up asks across slots with company | Not built. Asks from before the epoch could then prove a slot within it |
| A trial, whose proof always puts the router out | The first draft. A short blackout gives that proof too, so it put out routers that would have been in |
| A trial, whose proof is used only if the router is not in without it | Chosen |

## The choice

A router on a lossy line that has strayed probes for a slot, in company or not, until it has the same weight as a silence needs: 80 asks, and 17 more for each reply.
Half go to routers that have replied before, and half to links that it hears. So neither a cut from the former nor poor lines of the latter are enough.
One early reply ends the trial. There is none behind a queue, among fewer than five, or where most links are faulty too. One proof in each half of an epoch is enough.

Like the proof of a silence, it cannot tell a poor spell of E/12 from a somewhat shorter one.

## Cost

These are the first draft's, at 48 s and seed 39200. The chosen form begins its trials by the same rule.

| | Trials | Probes for each answer | Proofs |
| --- | --- | --- | --- |
| `full-machines` | 0 | 0 | 0 |
| The bad days' crash, 1,000 routers | 319 | 0.31 | 38 |
| Their random cut | 565 | 0.40 | 75 |

The chosen form played 135 scenarios of the swarm from offset 3,900,000, in two families. Neither build had a wrong or overlooked one. They answered 88.5 and 80.3%, for 88.5 and 80.2%.

## What is left

- A line is not yet known to be lossy in the first slots of its loss.
- A line that loses 70% completes one round trip in 11, and the weight grows only under one in 18. So it seldom gets its proof, however long it asks.
- [881](bugs/881-slow-poor-lines-withhold-answers.md) is not helped: one seed had 15 trials and one proof. [362](bugs/362-very-poor-lines-stop-a-small-mesh.md) still shows.

## The limit of 640 routers

[It was set](choosing-among-mends.md) because `swarm:3` recovered slowly without it. That seed's trouble has nothing to do with trials.
Routers 181 to 186 lose the rest together for the last four slots of the epoch that ends at 7, as when a shared uplink drops. They keep each other company, under winners that never get into office, so several have no proof.
They are doubted in up to three ids, and in the first as strays, which are not listed ([1423](bugs/1423-a-stray-costs-the-first-id.md)). All four builds that we traced, with the limit and without, lose the third. Whether the first two are both lost or late is luck.

| That scenario under 16 seeds from 42300, at `7dd1ba56` | Answered | Slow to recover | Doubts that reached a seal | B/s |
| --- | --- | --- | --- | --- |
| With the limit | 92.8% | 0 | 199 | 203 |
| Without | 90.7% | 1 | 206 | 205 |

One seed's share varies from 73% up, so these runs show neither a cost nor a gain. The limit stayed at first, since `TestASliceOfTheSwarm` failed without it. It has [since been deleted](bugs/2334-trials-stop-at-640.md).
