# 763: The tests' meshes starved each other at each pass

Status: fixed where the tests may raise their priority, as root on Linux may. What is left: other users, a machine that stops as a whole, and more such tests at once than the cores can carry.

**Found** by a model that ran two copies of `cmd/tidepool` beside other packages on four cores. Ids were refused, most often in `TestRecordedPacketsAreWorthless`, and routers said that they were overloaded.

**Cause.** Some 20 meshes had epochs of exactly 4 s, so all began each pass in the same instant. A mixer whose first copy is not confirmed within five hops, here 50 ms, is strained, and one of two is enough to refuse the id.
Traces of refused passes had such delays at the start, and then no candidate. That test's two routers also talk through a tap in the test's own busy process.

**Fix.** Each mesh has an epoch of its own, 2 to 64 ms under 4 s, as in the audit. Under about the same load 5 of 20 runs then failed, where 11 of 20 had. Three of the five were the test with the tap, which now runs by itself, for 18 s more.

These tests still want every id answered and no `overloaded`, so they fail on a machine that keeps their routers waiting for tens of milliseconds.

**A wrong guess.** Jitter alone does not do it. In the simulator, meshes of two to four lost none of 3,600 ids to frequent pauses of up to half a hop on average, and none to one pause of three hops. One of six costs the id only at the pass's start.

## Excusing stalls: tried, and not taken

The tests want every id answered even while the machine keeps their routers waiting, which is not promised. A model built a witness: a thread on each core notes each sleep of 10 ms that takes over 40. Such a stall then excused a refusal or a low count in the ids that it touched.

| Injected stalls, on five shared cores | Without the witness | With it |
| --- | --- | --- |
| `cmd/tidepool`, up to 0.2 s every 5 to 8 s, one run | 8 tests failed, beside other packages | None, by itself |
| The demo, up to 0.9 s every 7 s | 3 runs of 4 failed | None of 3 |
| The audit, up to 2 s every 12 s | 4 of 4 | None of 2 |

[An independent reading](../replaced-tests.md#stalls-of-the-machine) found it looser. On a busy machine it excused 393 ids of 540, it cannot tell the routers' own load from the host's, and three tests passed though only their routers were paused.
A wrong test may be replaced only by one as strict, so the tests are as they were, and the work is [a patch](../patches/stalls-excuse-ids.patch). They still fail on a machine that stalls.

It did turn up [3320](3320-demo-convicts-a-blur.md) and [3321](3321-wider-date-of-a-loss-stays.md).

## The routers waited their turn for a core

**Cause.** A router needs little of a core, but it needs it at once. The tests shorten the epoch to 4 s, and every wait with it, while the kernel's turns stay as long as ever. As the equal of each compiler and simulation, a router that a packet woke could wait behind many of them. It then said `overloaded`, which was true.

Each cell is one mesh of seven real routers at that epoch, for 100 s. All eight shared one core with 24 busy loops.

| How the routers ran | Ids lost of about 50, mixers | Seats |
| --- | --- | --- |
| As the loops' equals | 15 | 0 |
| With a time slice of 0.1 ms | 8 | 0 |
| Each in a session of its own, which this kernel schedules as a group | 0 | 0 |
| At niceness -20 | 0 | 0 |

**Fix.** `testenv.Punctual` gives the test's process niceness -15, and its routers, taps and relays inherit that. The lab's -20 stays ahead of it. No assertion, limit, epoch or seed has changed. Sessions need no root, but work only where the kernel groups by them, and do nothing for routers and relays within the test's process.

| One run on one core | Failed before | Now |
| --- | --- | --- |
| 12 tests of `cmd/tidepool` beside 24 busy loops, both forms at once | 2, for `overloaded`. Those with meshes of seats passed | 0 |
| All 212 of `cmd/tidepool`, `daemon`, `node`, `demo`, `rig` and `audit`, two packages at a time, beside 12 | Not run | 1 |

That one has 60 routers under seats, which use 60% of a core, and it shared its core with the daemon's tests. Beside the loops alone it passed. So these packages still need cores of their own among themselves: 40 tests at once on one core failed under seats too.

**What no priority mends** is a stop of the whole machine. Here all routers of a mesh were stopped together every 5 to 8 s, about 18 times in 60 ids:

| Each stop | Ids lost at any router, mixers: 3 routers, 7 | Seats: 3, 7 |
| --- | --- | --- |
| None | 0, 0 | 0, 0 |
| 0.1 s | 3, 0 | 1, 0 |
| 0.3 s | 9, 8 | 2, 1 |
| 0.8 s, a fifth of the epoch | 25, 28 | 37, 40 |

No count was wrong. Seats bear short stops better, and lose about two ids to each long one.

**A wrong guess.** `fleet` puts its nodes behind the program that starts them, which looked like the cause. It does so only for the lab.

**Test.** `TestTheNodesOfAPunctualTestKeepItsPlace` in `fleet`.
