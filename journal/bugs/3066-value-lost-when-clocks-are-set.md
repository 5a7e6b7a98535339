# 3066: a fresh value was lost when stale clocks were set, if its router had rebooted

Status: open. Its fix gave a wrong answer, and was undone. The value is missing until it is set again, and the status says so.

**Found by** a model testing the operator's tools, on real processes. Its peers had kept the time, so it counted with an exact age until the leap. Then it was days old for good.

**Cause.** After a reboot a date never changes, even where the age seems exact.

| Tried | Outcome |
| --- | --- |
| Once the peers' run of mesh time has measured the time off, the uptime carries the age again | Clocks that boot from one fixed date begin runs that look alike, so an expired value counted |
| The same, only if the router's own clock shows that time too | It does if all boot together and one service starts late ([3170](3170-expired-value-revived.md)). And a wrong time in the later boot replaced a right date ([3171](3171-reboot-reopened-a-right-date.md)) |

**What a fix needs.** A router that starts 20 minutes after its peers cannot tell its own reboot from a month without power for all. Runs would need names that no clock gives.

**Test.** A row of `TestOpenAFreshValueCountsAfterARebootWhateverClockDatedIt` in `mesh` is the expected failure. `TestARunThatOnlyLooksLikeTheLastKeepsNoValueFresh` plays the same readings, where the value must not count.
