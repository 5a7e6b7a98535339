# What a process costs

The aim: one core carries 1,000 processes and the lab, in 5 MiB each, and a packet costs twice what a bare Go program pays.
One virtual EPYC core with no steal, `scenarios/rig.json`, a 48 s epoch, 1.9% loss, round trips of 60 to 100 ms.
Unless a row says `run`, the packets pass through a small forwarder in C on the same core.

## Each change by itself

All builds of one column ran at once on one core, for one epoch, once. Differences under 10% are noise.
Each cell is µs of the nodes' CPU, and context switches, for a packet sent. In meshes this small nearly every router mixes or keeps a seat.

| Build | Mixers, 36 nodes | Seats, 80 nodes |
| --- | --- | --- |
| Before | 182; 3.9 | 271; 6.7 |
| A timer of the kernel's | 162; 2.1 | 215; 2.8 |
| Timer slack of 5 ms, which only the lab gives | 161; 2.4 | 242; 4.3 |
| Both | 151; 1.5 | 192; 2.0 |
| Both, and no idle wake-ups | 147; 1.4 | 204; 2.1 |

- **Dropping idle wake-ups shows no gain here,** since these routers are never idle for E/64. A router without a seat wakes twice a step for its exchange and no longer five more times.
  My attempt to measure that fell in the mesh's first epochs, whose disk writes hid it.
- **Following each node** with `?after=` costs the same as 15 polls an epoch under mixers (182 against 176). It is kept because it dates each answer exactly, where a poll adds up to a step to every age.
  The histories stay small: 26 KB for 200 nodes, 14 epochs and 4 s steps.
- Reading the boot's name once saves 5% of a router without a seat, by its profile.

## The floor

| | µs |
| --- | --- |
| A bare Go program, a packet, at 5 a second | 31 |
| With a Go timer for each exchange | 73 |
| The same at one exchange in 4 s, with cold caches | 112, so 225 an exchange |
| A router without a seat, unwatched, for a step with one exchange: median among 300 | 613 |
| Seats among 1,000, watched, for each packet sent | 244 |

**Twice the floor is not met.** The plain router is at 2.7 times the floor of its own rate, and mixers at 4.7 times the bare one.
The packet's path has no spare wake-up left. What remains is spread out:

| A watched process among 1,000 | Share |
| --- | --- |
| Rendering each answer | 24% |
| The rest of HTTP | 13% |
| The loop: engine 16, socket 7, envelope 3, and the rest | 31% |
| Scheduler, poller and monitor | 16% |
| The collector's own goroutine | 6% |
| Chores, which are 27% of an unwatched plain router | 6% |

[A patch](patches/numbers-without-marshal.patch) takes rendering from 268, 411 and 315 µs to 201, 249 and 216. It is not applied, and has had no test of its bytes.

## Which pauses are noticed

The loop woke every E/64 only to show that it ran. Under seats it now sleeps for up to 7E/64 ([the mixers may not](the-step-read-again.md)), and the kernel dates each datagram.
A stop is reported if it holds up a timer, a datagram or a step for over E/64, so always if it lasts over E/8.

- The first trial counted a stop from just before the first thing that it held up. That can call a pause of E/3 shorter than E/4, and count a router that must be out.
  So the whole gap since the last sign of life is reported: never too little for a stop of over E/8, and up to E/8 too much.
- A pause that ends within E/64 of the first work that it touches is not noticed. Nothing tells it from a short one.
- A long queue that is being read is no stop. Otherwise a flood of junk would blur a router.

Dating costs a reading of the clock for each packet that the machine handles: 30 ns, or 0.65% of a packet over loopback, by `perf`. It was not measured on a router.

## A full core

| Engine, processes | Launch | Network | Answered | Age p99 | MiB |
| --- | --- | --- | --- | --- | --- |
| Seats on its first day, 1,000 | 60 s | C | 100% of 25 ids; 47% idle | 8 s | 4.6 |
| Seats at `49cb5c3c`, 1,000 | 60 s | C | 100% of 13 ids; 29% idle | 8 s | 4.6 |
| The same | 60 s | `run` | **0%**; the network was 46 s late | | 4.6 |
| Seats at `e7c680ad`, 1,000 | 10 s | `run` | **0%**; 51 s late | | 4.6 |
| Seats at `82c0c76a`, 1,500 | 120 s | C | **Never graded:** a storm | | 4.3 |
| Seats, 200, with the forwarder within the lab | 2 s | `run` | 100% of 145 ids; 3.6 s late | 6.4 s | 4.8 |
| Mixers, 600 | 6 s | `run` | 100% of 5 ids; 43% idle | 34 s | 4.9 |
| Mixers, 400 at a 12 s epoch | 4 s | `run` | 0%, and no answer at all; the network kept time | | 4.4 |

The two runs of `49cb5c3c` differ in their forwarder, so that of `run`, in Go, seems to be what tips 1,000 over. The one in C takes 3% of the core.
No graded run had a wrong answer. **Seats do not recover from a full core.** Among 1,500, traffic went from 3,600 packets a second to 27,000 after the launch, and stayed over 8,500 for seven epochs.

`run` used to stall for minutes and then convict routers that counted only themselves. There were two causes:

- Its forwarder was a goroutine of the lab, and waited for that scheduler. It is now a process of its own.
- The lab was the equal of each node, and had 0.6% of the core among 1,500. It now takes niceness −20, and puts each node back to 0.

That is still only a twelfth of the core while 1,000 nodes can run, which a storm outruns. A real-time policy for the forwarder was not tried.
The checker is not told of a late network, since that would excuse every router for that time. The run fails, and says that it may be void.
