# 1412: two seconds of full cores multiply the packets

Status: fixed in the simulator, and not yet played on real machines. The squeezed pass itself is still lost in over half of the runs.

**Found by** a model reading [the logs of 300 machines](../rig.md#which-doubts-stand-on-300-machines), where a result that came during the next hand-in began a storm.

**Cause.** `load/squeezed-hand-in.json` takes 85% of every core for 2.4 s, and each process then waits about 3 s for its turn. Every router took that for a fault of its own line, its clock or the winner.
The rules that hold back where "the links are slow too" go by what beats say, and no beat had come. The queues stayed full for 19 s.

**Fix.** A late timer is evidence that needs no packet. A process whose timer comes over E/120 late is *tardy* for twice that time, up to a slot. Nothing changes in a run without such a timer.

The figures are the most packets a router in a half epoch, as means of ten seeds from 44001, with [1581](1581-vigils-start-a-storm.md) fixed except in the last row. 38 are calm. The trial build also had the two rules in the first row of the next table.

| A tardy router | Packets without that part | Seeds in which it then lost a later id too |
| --- | --- | --- |
| Does not seek the winner among strangers | 91 | 3 |
| Does not stand for election, unless it won the last slot or two have had no winner | 71 | 0 |
| Does not take its line for slow and lossy, which sends six unpaced copies and draws three receipts for each | 70 | 3 |
| Does not check its clock for late beats | 65 | 0 |
| Sends each link one beat that asks for nothing, so that the late flood can still fill the slot | 63 | 0 |
| Sends one round of requests, and then waits | 63 | 0 |
| With all parts | 56 | 0 |
| Before | 133 | 10 |

| Tried and left out | Result |
| --- | --- |
| No asks of links at all; a winner that stays in office without a reply | No gain from either |
| Tardy for a whole slot after any late timer | The same packets, and the squeezed pass lost more often |
| Tardy only after E/48, which is a stall | 58 for 56, and later ids lost in 1 seed of 15 |
| A late timer as an ordinary sign of a queue | 64 for 64. That rate allows a burst of four, and all timers fall due at once |

**Elsewhere.** Five seeds from 44200 each, with 1581 fixed too:

| | Before | After |
| --- | --- | --- |
| `full-machines` | 99.0% at 197 B/s, and one run overlooked routers | 100% at 177, and none did |
| Three epochs of `sick-machines` | 27% | 0 |
| The same, once stalled routers look for a mixer before they owe a doubt and their late records are left out ([1240](../sick-machines.md)) | 84% at 238 B/s | 92% at 202 |

So this fix needs those. The loss without them was not traced.

**Not tried.** Holding back a result from E/40 before an epoch's end until the hand-in is over. In one trial run, a result that came just before the mixers met was followed by a lost pass.

**Tests.** `TestTroubleDoesNotMultiply/squeezed-hand-in`, `TestAProcessIsTardyForTwiceItsWait`, `TestATardyProcessSendsOneRequestAndWaits`.

**Expected failure.** `TestOpenBusyMachinesAnswerNearlyAll/1412-` has the squeeze among 400. Six seeds of six lose that id.
