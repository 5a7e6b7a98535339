# 1411: the hop ignores late timers

Status: fixed.

**Found by** a model reading [the logs of 300 machines](../rig.md#which-doubts-stand-on-300-machines).

**Cause.** The hop follows round trips, whose median does not show a machine that holds its processes up only now and then. At 135 ms, a mixer that is held for half a second gets an heir, and each attempt had a few.
The many late calls then passed for a jam, and the next attempt ran at 400 ms and used up the pass.

**Fix.** A process whose timer comes over E/400 late has its turns go by a round trip of E/300 for eight epochs. The second slowest of ten mixers sets the pace, so a few such routers change nothing, and routers with a core of their own never do.

| By itself, at 48 s | Answered, before and after | Age p99 |
| --- | --- | --- |
| `load/stalling-mixers.json`, 8 seeds from 35121 | 60%, 92.5% | 85 s, 48 s |
| The same with half as many stalls, of 0.4 s; 6 seeds from 35111 | 97%, 100% | 33 s, 33 s |

**Cost.** In the second, the seeds that lost no pass went from 29 to 33 s.

**Wrong guess.** We expected the hop to stay at 240 ms on the rig. On the next run's quieter machines it still moved between 130 and 240, though no attempt ran at 400. So the rig has not shown what this gains.
Making a jam's step smaller was not tried.

**Tests.** `TestOnlyAProcessThatIsKeptWaitingSlowsItsTurns` and `TestAnsweredShare/stalling-mixers`.
