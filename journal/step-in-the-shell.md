# The step, outside the engine

Under seats an epoch ends every step, 4 s by default, where one ended every 24 s. An id had always been a count of half epochs. That was built into the API, the commands, the client, the disks and signed documents, and the daemon worked out every figure of every result.

## Ids and dates

| Option | What it costs |
| --- | --- |
| Ids everywhere | A signed `from_epoch` would mean a time six times earlier under seats. Every folder would need a migration that knows its former step, and another for going back |
| Keep ids in half epochs, with a fraction | An id is a whole number in the API, and `?after=` compares them |
| **Ids in steps where users see them, half epochs (`mesh.Date`) where they are kept** | A revision can begin only every half epoch, and `--from-epoch` rounds up |

`mesh.Schedule` does every conversion. With an odd number of steps a date falls between two ids, so it gives "the first epoch from a date" and "the date of an epoch", and no plain product. The Go client has no mesh file: it divides an epoch's end by its id.

The history's points keep the id that their answer had. It is only shown, and a leap of the clocks already parts it from the point's time.

## What an answer costs

`BenchmarkServing`, the reference mesh, for all the results of one epoch's length:

| Steps | Figures and a point for each result | **For one in each half epoch, and each new label or revision** |
| --- | --- | --- |
| 2 | 0.13 ms, 95 KB | 0.11 ms, 95 KB |
| 16 | 2.3 ms, 1.4 MB | 0.13 ms, 95 KB |
| 64 | 25 ms, 19 MB | 0.14 ms, 95 KB |

The first column grows faster than the steps; why was not looked into. JSON was already made only on demand.

Two faults would have come with a result for each step, found by reading. Each result moves the keeper's timer to a stagger of up to E/4 later, so in a large mesh most routers would never have saved their state. And the history's rules take answers to be half an epoch apart.

The chosen ids are multiples of half the steps, so all routers' histories have the same points. The price is that the metric of age knows only those, and the answer that is being served: in a refusal it is up to half an epoch too high. Keeping the newest result for later would have mended that, but made the history depend on who scrapes it.

## Routers with different steps

Their ids mean different times, so they must not talk, and the operator must learn why.

| Option | Bytes | The log can say |
| --- | --- | --- |
| The step in the key's derivation | 0 | "Wrong key, name, epoch or step" |
| A byte in the long header | 1, from a payload that the 600-byte path fixes | The step, unauthenticated |
| **The number of steps as associated data, and a search of the 63 values after a failure** | 0 | The step, authenticated |

The search runs once in E/128 at most. A flood of junk with the format's mark costs 0.73 µs a datagram.

## A keeper's crowd

The guess was that the envelope's table of 1,024 peers, and its greeting, would not stand 1,000 routers a step. They are not involved: a datagram for a known process id is short and needs no table. With 1,000 new routers in every step and three round trips each, at a keeper that does not know its public address, 144,000 datagrams drew no reply of the envelope's and none was dropped. A round trip costs both ends 2.6 µs together. So the only rule for the engine is to name the receiver.

Payloads of 540 bytes had been planned. With the long envelope and IPv4 that is 601, so the limit stays 519.

## The first runs on real processes

On loopback, with 3, 9, 30 and 200 routers, calm meshes, single crashes, restarts and record writes were exact from the first run. Four faults showed:

| Fault | Mend |
| --- | --- |
| After 3 of 9 or 50 of 200 crashed, the rest searched for ever: 3 of 8 runs, and 1 of 1 | In the engine's search for a seat. Afterwards 0 of 8, and 0 of 1 |
| The rounds of `/v1/gossip` were listed by round where the API reads them by field | Transposed |
| A keeper with its seat to itself listed no link, so 5 of 200 healthy routers reported `no_peers` | It lists a keeper of the next seat |
| The engine asks the last revision that it is given, even one that is waiting, and its state left out which had begun | The marks pass through, and the daemon does not start with a revision waiting. That check goes when seats take revisions |

The old engine's tests on real processes that use no revision were run once under seats, by changing their fixture. 27 of 32 passed. Of the others, three count a router's links, one floods with format 6's mark and counts wrong keys, and one asks a question. One of the three stops before what it tests, so a forced word without an answer is not checked under seats.
