# Replaying real machines in the simulator

## The problem

`c128aa3c` passed every simulation, and then answered none of 13 ids with 100,000 processes on 500 one-core machines (run A). With 50,000 it answered all (run C).
The simulator's `machines` had one speed, a fixed share of other work and exponential stalls. The real ones differed in all three, and the worst lost up to 46% of its core to its host.
**The simulator also never told a process that had waited for the core that it had stalled,** so the rules that follow a stall ran only in the daemon.

## What is replayed

`internal/lab/scenario/real_machines.txt` has each of the 500, from a run of `b1624841` at 200 processes each: 240 seconds of steal, which hardly depends on the build, and a least-squares line through its seconds,
which gives its base load (median 32% at 200 processes, 22% at 100) and its cost for a packet (median 232 µs). A run takes machines evenly from the worst to the best, so even the smallest has the worst.
Nodes get what steal and base leave. An answer costs 1 ms, a rough fit. The launch settles for two epochs, as on the rig, and the daemon's watchdog runs in each process.

## Calibration on `c128aa3c`

One run each. Packets are a machine's median and p99 second.

| Routers, each | Ids answered | Served after | Stalled | Busy | Packets | B/s |
| --- | --- | --- | --- | --- | --- | --- |
| **Real C** | 7 of 7 | 8.8 s | to 0.3% | 27% | 52, 665 | 172 |
| 50,000, 100 | 3 of 3 | 5.6 s | to 0.3% | 26% | 44, 643 | 170 |
| **Real A** | 0 of 13 | 18 to 22 s, unserved | 0.6 to 40% | 52% | 382, 2,768 | 348 |
| 100,000, 200 | 4 of 5 | 20.0 s | 0.9 to 4.7% | 43% | 292, 1,759 | 366 |
| 20,000, 200 | 7 of 7 | 14.3 s | 0.5 to 4.1% | 41% | 96, 1,306 | 184 |

**What did not fit: it is too kind.** At full size it nears A's cliff, but does not stay silent. C is 3 s too fast. Full seconds are 2.6% (A 9.6%, B 3.3%). It lacks bursts of other work, the cost of a start, and A's higher base (39%). Base and cost do not rise with each other (r = −0.2). Size matters: 20,000 hides the failure.

## Half as much load again

Since the replay is too kind, `machines.load` multiplies the base load and every cost. Steal is the host's, and stays. At 1.5 the median base is 48%, past run A's 39%.
Putting 300 nodes on a machine was the other way. It was not chosen, because it raises the base by only a third, and changes the number of machines.

| The default engine, 1,000 routers, 60 s, seeds 1 to 5 | Answered: mean, least | Age p99 | B/s | Failed seeds |
| --- | --- | --- | --- | --- |
| `real-machines` | 88%, 71% | 74 s | 220 | None wrong |
| `real-machines-heavy` | 0% | 469 s | 433 | Seed 1 overlooks a router during the launch. **Seed 2 is wrong:** an id of the launch lacks router 700, which the checker holds was connected throughout |

Those two were not traced, since that engine is being replaced. Among 1,000 routers a fifth are on the worst machine, so a small run is harsher than a large one.
The files keep the floor of 99% that the real machines are held to. The default engine cannot meet it, so the tests use them only to check the replay itself.
