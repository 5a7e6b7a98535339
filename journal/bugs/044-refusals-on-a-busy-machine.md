# 044: calm ids and fourth ids are refused on a busy machine

Status: open. It is much improved in the simulator by [the back-off and the roll call's sparing repeats](../storms.md), and not played on real processes. The expected failure now has a slower machine.

**Found by** a model running the audit ([fourth-id-on-real-processes](../fourth-id-on-real-processes.md)): five scenarios under seed 55120934, with more work than cores.

**Rate.** In the simulator, 30 routers at an 8 s epoch share a machine that could carry five times their traffic. They gave 18% of their answers. They now lose three or four ids, and then answer for 60 epochs.

**Cause,** traced in the simulator only. A pass goes as fast as the idle round trip allows, so it is a burst. The queue makes offers stale and calls late, and their retries keep it full until every attempt has failed.
It is gone, and forgotten, before the next pass, which fails alike.

**Fix,** in part. A router whose last two turns met queues and gave no answer reports the round trip of the longest hop for 60 epochs (`env/jams.go`). Mixers go by each other's pace, so one router cannot slow a pass.

| Change, on 8 or 12 seeds | Answered |
| --- | --- |
| None | 11 to 18% |
| No repeated calls while others still come in, and only four a hop while most are missing (6 seeds) | No gain |
| A slower roll call, by how much the mixing lengthened the round trip | 28% |
| **The remembered pace** | 84% |
| That for the roll call only | As good here, but 24% for 48 to 83% on a machine a quarter slower |

The trials are in [a patch](../patches/roll-call-trials.patch). The roll call's retries were my first guess, since they are most of a lost pass's packets. They are its effect.

**Cost.** At that pace an answer comes later, and a pass has time for fewer attempts. Forced on every router, it answered 84.1% for 85.7% in 233 swarm scenarios, and turned up [680](680-deaf-winner-is-counted.md). As built, 399 scenarios answered 87.5% with and without.

On real processes those five scenarios passed at `d0d032c`, before this change, so its gain was seen only in the simulator. At `cedb2af` `uneven-changes` lost an id with no stall: see [681](681-majority-refuses-on-uneven-lines.md).

**Left.** The pace is found only by losing ids, and found again every 60 epochs. On a machine of 40% of that speed nothing is answered.

**Test,** now, in `internal/lab/sim`: `TestAnsweredShare/all-mix-on-a-busy-machine`. The first five ids of eight seeds were all answered.

**Expected failure.** `TestOpenBusyMachinesAnswerNearlyAll/44-` has that machine of 40%. Four seeds of six answer none of its three ids.
