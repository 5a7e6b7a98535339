# 1581: a few lost copies start a vigil at every router

Status: fixed in the simulator, but for about one storm in 15. Every mixer now waits. The first two tables are from before that.

**Found by** the model that mended [1412](1412-a-squeeze-multiplies-packets.md), in a count of the packets of `load/storm` by the function that sent them.

**Cause.** A full queue drops a mixer's copies to two executors. Two hops later its receipts say so, and each of its 48 routers keeps a vigil: two records, a query and three replies in each round, into the same queue.
That was the largest part of the half second before the next flood. The flood then lost packets too, and asks, probes and doubts followed.

**Fix.** If one of those executors has answered in this pass, the mixer waits six hops for two, but not beyond E/20 into the pass. It repeats its copy meanwhile.
To a router that is the same as a lost receipt, so no guard is weaker. Executors that were gone before the pass cause no wait.

The figures are the majority's most packets a router in a half epoch, where 39 are calm. The first table is of `load/storm` at 4,500 packets a second, busy from 0.975, with ten seeds from 44001.

| Option, by itself | Mean | Most | Ids lost |
| --- | --- | --- | --- |
| None | 63.8 | 115 | 1 |
| The longer wait | 51.0 | 60 | 0 |
| **That wait only at a mixer that has seen a queue itself** | 60.9 | 87 | 0 |
| A vigil that only asks while a queue shows | 64.5 | 91 | 1 |
| The longer wait and that vigil, with single copies and probes, half the bursts and twice the price of a request | 51.8 | 61 | 0 |

At 5,000 packets a second, no vigil at all behind a queue gave 58.0 for 63.0, and would have cost a guard.

| | Seeds | Before | After |
| --- | --- | --- | --- |
| The storm with 6,000 routers: mean and most packets | 10 from 44004 | 60.9, 77 | 55.5, 62 |
| `one-machine-too-slow`: answered | 30 from 44200 | 95.2% | 97.3% |

**Left.** One machine that is far too slow still multiplies the packets in some seeds ([880](880-one-full-machine-costs-a-pass.md)): over twice in 3 of those 30 for 5, but by up to 3.6 times for 2.9.

**Every mixer waits.** For a time only a mixer that had seen a queue did so, and seed 2 of `storm` was an expected failure with a looser limit. The limit is restored. These are 15 new seeds of `load/storm` from 70006:

| | Most packets in a half epoch, over the calm ones | Seeds over twice | Ids lost of 105 |
| --- | --- | --- | --- |
| Before | 1.59 | 3 | 1 |
| Every mixer waits | 1.51 | 1 | 0 |
| And the fix of [1701](1701-a-close-election-on-slow-machines.md) | 1.35 | 1 | 0 |

**Left.** That one is seed 70015, at 2.3 times. Its cut takes the winner, and the search for bridges and for new links then fills the machines for two seconds. It loses no id.

**Tests.** `TestAMixerRepeatsLostCopiesBeforeItStartsAVigil`, again without a queue at the mixer, and `TestTroubleDoesNotMultiply/storm`. `TestOpenACutThatTakesTheWinnerDoesNotMultiply` is expected to fail.
