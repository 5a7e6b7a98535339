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

## What stands in the way

In proportion, 4 million take 29,000 core-seconds for one graded epoch and about 45,000 for five, or 25 minutes on 32 cores, when steered toward 20 kB. That would peak at about 107 GB, hence the 17. **Neither that size with the engine nor more than five cores has been run,** and the resident peak grew by 4% from 100,000 to 200,000.
The engine holds about 10 kB where 6 were planned, and makes over 500 kB of garbage a router in such a run.
