# 056: a calm id was lost on 100 machines

Status: open. It is much improved in the simulator by [the back-off and the roll call's sparing repeats](../storms.md), and not played on real processes. The expected failure now has slower machines.

**Found by** a model running the rig ([rig](../rig.md)), once, at `c1ee506`. All 489 mixers said that too many routers had failed, and none had.

**Cause.** Probably that of [44](044-refusals-on-a-busy-machine.md). The run cannot be replayed, but its busiest mixer sent 7,879 packets in that epoch, about three times the usual, as in a roll call that is drowned by its own retries.
So 210 mixers were simulated, seven to a machine of 900 to 1,800 packets a second, with no fault:

| Code | Ids lost, in four seeds |
| --- | --- |
| `c1ee506` | 23 of 36, four of them with that reason |
| With the remembered pace of 44 | 1 of 36 |

**Wrong guess.** Machines that stand still for 0.4 s every two minutes cost neither version an id of seven.

**Left.** When machines become too slow, two ids go before the pace follows. A single lost id, as on the rig, changes nothing. And with a long turn few mixers have had the two lost turns.

**Test,** now, in `internal/lab/sim`: `TestAnsweredShare/mixers-on-slow-machines`. Eight of eight seeds answered.

**Expected failure.** `TestOpenBusyMachinesAnswerNearlyAll/56-` has machines of under half that speed. Three seeds of six lose the id in which the other work begins.
