# 420: a stale mesh time that nothing shows to be stale misjudges ages
Status: partly fixed; the rest is an assumption.

**Found by** the swarm's scenarios with dates, in 2 of 1,760 (seeds 1500000002626 and 1500000003305). All routers came back a day slow, a value was set, and its router rebooted as the time arrived. The value was then a day old, and missing. `3d43e06` has it too.

**Cause.** The value's only date was on a wrong time.

**Tried.** The side's calendar shows when mesh time has gone back. A date from such a time now gives only the most that the age can be, so the value is [unsure](../ages-of-values.md) and not missing. That mended both seeds.

A stale time that is no earlier than the disks remember, as when each clock resumes at its newest file, hides from the calendar. But the routers that leap from it now name [the run that they left](../ages-of-values.md). A value whose last date is from that run is unsure too, whether its router was off during the leap or had rebooted before it.

**What is left.** Until the time is set, such a power cut reads on every clock like a short one, so values look too young by the outage; the answers bear that same time. That is the rest of [210](210-age-unknown-without-a-date.md). Doubting them would refuse the figures after every power cut of all, with no event to end it.
A value can still go missing if no running router remembers the leap: all were off as the time was set or have been since, or some side has leapt from a later run.

**Tests.** `TestADateOnATimeThatWentBackExpiresNoValue`, `TestALeapThatCameAfterAValuesLastDateDoesNotDropIt`, and the case `off-while-the-time-arrives`, wrong in 40 of 40 runs before and none after. Five real processes served 4 values of 5 before, and refuse that field now. `TestAValueThatOnlyAWrongTimeHasDatedIsNotDropped` and `clocks-stand-still-without-power` in `TestOpenWrongAnswer` were expected to fail.

**Cost.** The bytes of [300](300-time-ahead-hides-time-off.md). A small mesh refuses such a field until the value is set again.

**Since then** a value that its dates make too old is [missing by the rule](../ages-of-values.md#the-rule), and the status names the date, so the test that forbade it is gone. A value that counts too long because most clocks came back stale alike is among the assumptions, and not fixed. `clocks-stand-still-without-power` still shows it.

## An independent reading

A model that wrote none of this agrees that no fix is possible. Clocks that stand still without power read the same after a minute and after a month, and the value must count in one case only.

One piece of evidence is unused: the kernel says whether a time service has set its clock. That would show that the age is unknown, but not what it is. Fresh values would then go missing after every power cut of all, and for good on machines with a battery clock and no such service.
It trades one error for another, and was not built. The answers concerned bear the stale time, at which the value was fresh, and are right from the moment that the time is set.
