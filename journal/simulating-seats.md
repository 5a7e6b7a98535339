# Simulating seats, and 4 million of them

## The seam

The simulator drives a `protocol.Engine`, and knows of each engine only a `driver`: how to start it, its kinds of packet, which are asks and replies, and its sabotages.

- **The witness.** No router knows whom a result holds. Keepers say what each half was made of, by digests, and the simulator follows a result down to the seats. The first word by time and node counts, so any number of cores gives one report.
- **Replies.** I told the engine's author that the simulator needed no help to see them: a reply is sent while a packet of that peer's is handled. That was wrong. A keeper acknowledges when its fellow's copy arrives,
  so routers that heard their keepers passed for unanswered, which the checker excuses. A heap profile showed it: 26 unanswered asks a router. An acknowledgement now counts, also through a carrier.
- **Addresses** are found by scanning each datagram. One that lies across two fragments of seats is missed. A test holds every saved contact to the books.
- **The swarm's allowances** count E/2 of ids as one, also in the Poisson tail, since refusals come in runs.

## The simulator's own share

The prototype of seats held 30 kB a router, which hid everything else. `BenchmarkStandIn` sends what seats send and computes nothing. All runs are the real day at 48 s on five cores of a busy machine, once each.

| Stand-in | Live, without its own state | Core-seconds |
| --- | --- | --- |
| 300,000, 5 epochs, at first | 6 kB a router, 4.6 of it sightings | Its check did not end |
| Packed sightings | 1.7 kB | 228 |
| Three cache misses fewer for a packet, and the endangered found on all cores; not timed singly | The same | 201 |
| **4 million,** 1 epoch, with 1 kB of state | Under 2 kB; 3.2 in all | 1,341, of which 65 on one core |

I had expected the packet pool and the address books to matter. The books exist only up to 1,000 routers, and the pool is 1 kB under the real engine. It now drops what half an epoch did not need; that was not measured alone.
A mesh of over 200,000 keeps two results a router and not seven, which saves about 4 kB, and forgets the reasons for older refusals.

## With the engine

One graded epoch, so 3.6 lengths in all. The runs of 100,000 and 200,000 were built to behave as larger ones do, with two results and no least heap.

| Routers | Collector | Live, kB | Resident peak, kB | Core-seconds |
| --- | --- | --- | --- | --- |
| 250,000, the first engine | A limit of 34 kB | 19.6 | 34 | 2,156 |
| 500,000, the first engine | **A limit of 22.5 kB** | 15 to 19 | 26 | Stopped at 40% after 6,000 |
| 100,000, with smaller contacts | `GOGC` steered toward 20 kB | 12.3 | 25.6 | 649 |
| 200,000, the same | The same | 12.8 | 26.7 | 1,448 |
| 100,000, the same | **Steered toward 17 kB,** as it is now | 11.5 | Not measured | Cut off at 79% after 186 s, where the row at 20 kB took 118; the cause was not traced |

**The memory limit failed.** It counts fragments, and the launch leaves many, so by all signs the collector had no room with 15 kB live: the run was five times slower there than at 250,000, and faster again once the limit had risen.
Only 0.5 of 12.9 GB were still huge pages. `GOGC` follows the live heap, and cannot do that.

The launch is half of such a run, nearly all of it the search for seats. It is not where memory peaks, so its ramp was left alone.

## Cheaper, with the same reports

Each pair of builds ran side by side on three cores of a busy machine. In both pairs the whole report, byte counts included, was the same for each of 300 swarm seeds of up to 60 routers, and for a real day of 5,000.

| Change | Swarm, core-seconds | Real day |
| --- | --- | --- |
| The codec looks up no type for a list or a `Coder`, and grows its output once. The witness packs only the sure sum. A seat parses equal reports once. Less garbage in swaps, rounding and saving | 115.3 to 88.9 | 22.1 to 20.1 |
| A layout remembers its last changes of totals. The checker's ranges and lookups. Queues and pools shrink at each step | 106.5 to 105.9, on a later engine | 20.4 to 19.4 |

**The aim was half, and it is 77%.** The changes within a row were not timed singly. What is left is flat: the codec 18%, allocation 15%, the simulator and the checker about 10%, and no function over 5% by itself. Traces cost nothing that a profile shows.
I first gave the gain as 30%, from runs one after another. The machine's load moves those by a third.

| Tried on the swarm, once each | Gain | Why not |
| --- | --- | --- |
| A build guided by a profile | 5% | 70 core-seconds for the first build, and a binary file that goes stale |
| `GOGC` 3000 for 800 | 2 to 4% | Three times the memory |
| Huge pages | None | |

Generated code for the codec should be the next tenth, once the messages hold still.

### The checker among millions

About one router in a thousand is behind a dead uplink, and answers for itself at each id. Each such answer is first held to the whole mesh, which went through all blurred values, all unlucky routers and all starters. So the check was quadratic, though hardly so at 200,000.
I found those by reading, and then by a real day of 6,000 with 150 drops a day, which has about half as many such answers as 4 million. Its check took 5 s, and the answers 150 MB.
Two things still go through all routers for a lone answer: `newestWord`, for a router that has never been counted, and `joiners`, once its line is back. In proportion they take a few minutes.

## The way to 4 million

The real day at 48 s, one graded epoch, on three cores, once each. The builds had no least heap, two results a router and up to 129 shards, as a large run has. The engine changed between the rows.

| Routers | Live, kB | Resident peak, kB | Launch ends, in epochs | Launch, core-ms a router | Each later epoch | In all, core-seconds |
| --- | --- | --- | --- | --- | --- | --- |
| 200,000, the pool as it was | 13 to 14.4 | 24.3 | 0.4 | 1.4 | 1.3 | 1,096 |
| 200,000 | 12 to 14.3 | 23.9 | 0.4 | 1.5 | 1.1 | 1,015 |
| 50,000, once keepers admit routers at a pace | 11 to 13.2 | 22.6 | 0.65 | 1.1 | 0.7 | 161 |
| 800,000, the same, **stopped at time 0** | 12 to 13.5 | 21.2 | 0.95 | 2.5 | 1.0 | 2,387 |

The three whole runs had no wrong answer, and none with only the weaker check. The end of a launch is read off the rate of events.

- **Memory.** Of 23 kB, 13 are live, 4 are the collector's room, 4 to 5 are holes in spans, and 1.5 are idle pages and the runtime's own. Contacts take 1.7 kB, the keepers' desks about 2.5, a client's attempts 0.85, its ways 0.8, and the simulator 1.5.
  **Past 13.6 kB live the steering is at its floor,** and each further kilobyte costs about 6 GB. I had expected the launch's dead packets to make the holes. With 1 to 2 kB less of them the holes stayed.
- **Time** at 200,000: the collector 30%, the codec 10%, the simulator's queue and network about 12%, the check 2%.
- **What is serial.** 2.9 s of the simulation at 200,000, and about 4 s of its check. Dealt to 32 cores round by round, the busiest core had 1.2 times the mean of the events at 800,000. Before the paced admission it had 3 times the mean in a launch, for the first keepers.

**The estimate** for 4 million and five graded epochs is 13,000 core-seconds of launch and 31,000 more. On 32 cores that is 27 minutes, and 35 with the serial parts and the check, in 85 to 96 GB. The launch should end at 1.1 of its 1.6 epochs.

    tidepool-lab sim scenarios/real-day.json --nodes 4000000 --epochs 5 --epoch 48s --engine seats --json --heap-profile heap.out

Leave `GOGC` unset, and run nothing beside it. Its progress shows the live heap: over 15 kB once a fifth is done will not fit 100 GB.
**No run has used more than five cores,** so what 32 cost each other in memory traffic and in the collector is not known. Nor has the engine been graded above 250,000.
