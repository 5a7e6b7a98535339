# 1410: all routers write their disks at the same moment

Status: fixed.

**Found by** a model [profiling the rig's machines](../rig.md#who-fills-a-machine).

**Cause.** Each router offered its state to the disk as soon as it had a result, and a result reaches all of them within a second. When it had moved the count or the label, 200 processes filled their core for two to three seconds. On 300 machines a storm began with that.

**Fix.** `saving.Stagger` spreads the routers of a side over 40 ms for each one beyond 100, up to E/4. A small side still writes at once, and on a larger one some disk has the news within about 40 ms. The simulator's routers follow the same rule.

| After the launch's first answers | Seconds in which the median core had no idle time |
| --- | --- |
| Before, 30 machines | 3 |
| After, 300 busier ones | 0 |

**Cost.** After a power cut of a whole large side within E/4 of a result, some disks hold the one before. The periodic chores can be E/2 apart, where they were E/4.
It did not end the storms: see [1412](1412-a-squeeze-multiplies-packets.md). Making a write cheaper was not tried.

**Tests.** `TestALargeSideSpreadsItsWritesOverAQuarterEpoch` and `TestAChoreComesWhenAskedForAndThenEachPeriod`.
