# 3066: a fresh value was lost when stale clocks were set, if its router had rebooted

Status: fixed where three peers have run on since the write. Otherwise the value is missing until it is set again, and the status says so.

**Found by** a model testing the operator's tools, on real processes. Its peers had kept the time, so it counted with an exact age until the leap. Then it was days old for good.

**Cause.** After a reboot the age rested on a date that never changes. The router could not tell its own reboot from a month without power for all.

| Tried | Outcome |
| --- | --- |
| Once the peers' run of mesh time has measured the time off, the uptime carries the age again | Clocks that boot from one fixed date begin runs that look alike, so an expired value counted |
| The same, only if the router's own clock shows that time too | It does if all boot together and one service starts late ([3170](3170-expired-value-revived.md)). And a wrong time in the later boot replaced a right date ([3171](3171-reboot-reopened-a-right-date.md)) |
| With the stopwatch, a time service and three clocks give the value a new date | A service that was wrong for a moment replaced a right date, as a model testing it found. It was undone |

**Fix.** The mesh's [stopwatch](../ages-of-values.md#the-stopwatch) measures the time off. Its name is random, so none looks like another. The date stays.

On real processes the finder's script passes, as do those of 3170 and 3171. The value also counts if the clocks are set by hand, from 1970, or while its router is off. In five random histories of reboots, leaps, cuts and power cuts, no measured age was off by over 0.2 s.

**Tests.** `TestTheStopwatchAgesAValueWhateverTheClocksDo` and the random lives in `mesh` fail without it. The package `stopwatch` has its own, and `TestRepliesToProbesTellARebootedRouterItsTimeOff` plays five nodes.

**Cost.** See the stopwatch.

**Left.** The stale date still loses the value at the next power cut of all (`TestOpenAValueThatTheStopwatchHasKeptOutlastsAPowerCutOfAll`). That reads like a right date and a wrong time service.
The stopwatch does not help a mesh of three or fewer, peers of `b1624841`, or peers that have all rebooted since the write, even one by one. With no peer that ran on, the disk and the packets are those of a month without power.
One or two are not believed, by choice: a virtual machine that was saved through that month tells the same as one that ran on.
A row of `TestOpenAFreshValueCountsAfterARebootWhateverClockDatedIt` is the expected failure. `TestARunThatOnlyLooksLikeTheLastKeepsNoValueFresh` plays the same readings, where the value must not count.

**Designs that would remove rules,** by argument. Believing one peer's stopwatch takes out the witnesses, and helps meshes of two and three. But a saved virtual machine then revives expired values: passing a stopwatch on from fewer than three already made [218 spans wrong](../ages-of-values.md#the-stopwatch). It does nothing for a power cut of all. The others are in [263](263-right-date-thrown-away.md#designs-that-would-remove-rules).
