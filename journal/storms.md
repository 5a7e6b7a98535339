# Storms: waves, and one rate behind a queue

**The problem.** On 300 one-core machines of 200 processes, `612102d` answered 70.6%. Two of seven calm passes were lost. A minute after a tenth was cut off,
the rest sent eight times their packets, had 17,272 mixers for 750, and lost five ids. Two scenarios stand in for that. They are `slow-passes` (A) and `storm` (B)
in `internal/lab/sim/testdata/load`, there with 2,000 routers, and here with 6,000 unless said otherwise. All figures are simulated at a 48 s epoch, unless said otherwise.

## Finding it

The tool was a count of packets by kind in each 200 ms, beside the longest queue and each term reported.

- The submissions alone queue for 200 to 400 ms, which does no harm. A router without an acknowledgement then sent four copies and two probes a hop. A machine carries about 0.4.
- The next flood met that queue and came late. Every router asked all of its links, suspected them and searched: 25 packets a second each.
- Nothing noticed. The rations began after two slots of beats that were 600 ms late, and a queue that drops at 200 ms never gets there.
- The reservations began just as a flood did, and filled the queues as much as the submissions.
- One cut in ten takes the winner. That election cost 33 beats a router, and was a storm by itself.

## What was kept

Steps were added in this order, so most figures include the steps above them. Most are of few seeds.

| Step | Gain |
| --- | --- |
| A link stands in only for a router that no mixer has invited, and for four passes | By itself, B at 2,000, three seeds: most mixers in the busy pass 366–452 → 27–36; answered 13–39% → 39–51%. A: none |
| `submit` with single, scattered first retries, and the one rate of `env/backoff.go`. Not measured apart | The same seeds: A 74% → 100%, B 51–96% |
| Waves by the mixer's order; the mixer asks for what is missing; a copy's retries end where it did, so fragments add up | A random spread of three hops for one took a busy pass from 4 of 5 answered and 86 packets to 5 of 5 and 42. Waves answered 14 of 15, and cost a small mesh nothing |
| Only weak lines (10% loss) send many copies. After a cut, dead links seem to put many over 5% | B at 2,000: most packets in a half epoch 90 → 76, where 42 are calm |
| One ask for a late flood, candidates twice as far apart, later asks in an election | An election costs about one flood: 50 packets in its half epoch. Before, one seed of B had 319 |
| A roll call repeats four packets a hop while calls are coming, and late calls lengthen the next attempt's hop | Bug 44: 80% → 100%. Bug 56: 0 → 100%. Bug 48: 100% |
| One request for each late round trip | A with a slower last machine, 14 seeds: 78.5% → 85.7% |

The old `Client` had 81 fields and 29 booleans. It now has five states, and named values for the acknowledgement, the tempo and the standing. It is longer than before, since every rule about doubts was kept.
The four rations, `Thronged`, `thrift.go` and `jams.go` are gone. `Tight`, `Congested` and `Swamped` stay, because the verdict and the clocks use them as evidence.

## What failed, and wrong guesses

| Tried | Result |
| --- | --- |
| Sending the record beforehand | Not built. A machine pays by the packet, and the promise still needs an invitation, a confirmation and an acknowledgement in the last E/30 |
| A lower rate (120 an epoch) with no wider spread | No gain: 4 of 5 |
| A first retry twice as late | The same share, and passes of 8.1 s for 7.0 |
| Fewer routers for a mixer that is behind a queue | 75.7% for 85.7%, with more packets |
| Doubling the waits between repeated calls | Bug 56 stayed at 0. The executors' calls were not among them |
| Few repeats and a longer hop after any late reply | With 35% of the lines queueing, 8.6% for 53.9%. A slow line looks like a queue, so only calls that are later than the mixing explains count |
| The same rate at every size | 37 routers on slow, lossy lines: 62% for 88%. So few cannot fill a queue |
| Pacing a slow line that also loses packets | `ten-slow-and-lossy` 94% for 99%. Its beats and probes kept it in debt, so that it reserved three times in 9 s. It is now at 99.1%, with little to spare |

**Wrong answers turned up in three scenarios,** all of one kind, once overloaded meshes began to answer. A queue was full for less time than makes a line poor, a router behind it asked in vain for one slot, and a calm mixer left it out.
A slot in or next to which a queue showed is therefore no proof, unless the router was alone for longer. The scenario of [880](bugs/880-one-full-machine-costs-a-pass.md) went from 3 wrong seeds of 14 to 0 of 21.

Two lost ids had other causes. A duplicate of a declined offer was booked and never cancelled, and a mixer kept learning its own addresses from its peers.

## Results

No run below had a wrong answer. Each set of seeds was new when it was played. A pass counts as lost if under 98% answer it.

| | `612102d`, 5 seeds | From 9101, `900c409` | From 9201, `ba2d63a` | From 9301, `fe2799a` |
| --- | --- | --- | --- | --- |
| A: passes lost | 14 of 45 | 2 of 90 | 5 of 90 | 0 of 90 |
| B: ids that the majority lost | 3 to 7 a seed | 1 in ten seeds | 3, two of them running | 0 |
| B: its most packets in a half epoch, where 42 are calm | 350 to 840, over all routers | 102 | 217 | 64 |
| B: its most mixers, where 80 are usual | About 1,500 | 103 | 105 | 100 |

The last column is partly luck. Three of the failing seeds of A from 9201 were played again on that code, and still lost four passes, so the true rate is 2 or 3 in 100.
A mesh of 1,000 that is starved for four epochs answered again within two in 20 seeds of 20, where the old protocol did in 2 of 4.

The real day at 10,000 and 40 s sent 230 and 236 B/s in two seeds, for 234 and 240, and its busiest router 1,244 and 1,451 for 5,471 and 7,191. At 3,000 the median age was 15.0 s for 15.3 in mid-work.

**Real processes.** 740 on two cores at a 30 s epoch, one run each of seven ids: both `612102d` and `900c409` answered all, with no wrong answer. The median answer came after 4.0 and 4.8 s, at 390 and 423 B/s.
That load was too light to show the fault, so the gain has been seen only in the simulator.

## Predicting the rig

`machines.scheduler` lets processes queue for the core in place of packets. Timers are then late, a long queue is read in fewer turns, and results and polls cost time.
The costs were chosen so that calm cores are about 40% busy, as on the rig: 5,500 packets a second, `spread` 0.5, `queue_ms` 1,500, `wake_ms` 0.12, `result_ms` 0.7, `socket_packets` 512, `other_share` 0.1.
The run is `scenarios/rig.json` with 6,000 routers, a turn of 64, seven epochs, and three machines cut off from 3.23 for 3.44.

| One seed each | Answered | Slowest passes | B/s | Most mixers, times the usual |
| --- | --- | --- | --- | --- |
| The rig, 60,000 routers | 70.6% | 24 s | 426 | 23 |
| The old protocol | 62.3% | 24.6 s | 344 | 5 |
| That at 4,500 packets a second | 56.7% | 24.5 s | 391 | 4 |
| That at 4,000 | 0 | | 855 | 80 |
| This one in mid-work, on another seed, at those three speeds | 96.9%, 68.4%, 0 | 13.1 s, 18.8 s | 186, 196, 523 | 1, 1, 20 |

So the model has the rig's scale of trouble, but not its storm, and a fifth more cost changes the result. It was not played at 60,000, where the worst of ten times as many machines sets the pace.
