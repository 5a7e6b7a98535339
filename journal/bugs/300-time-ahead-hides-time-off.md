# 300: a mesh time that was ahead can hide as much time without power
Status: fixed if any router ran on; otherwise an assumption.

**Found by** the model that fixed [281](281-wrong-time-overwrites-right-date.md), of which this was the rest. Mesh time was ahead during the boot in which a value was dated, and the router was later off for as long. The value counted for up to one `max_age` more. 3d43e06 got that right if the value was set before the leap, and that form is fixed.

**Cause.** A right time that leaps a month ahead, followed by a month off, reads on one router's clocks like a stale time that is set, followed by a quick reboot. Believing the first date, as 3d43e06 did, drops the second router's fresh value. Believing the last was bug 281.

**Fix.** The peers can tell the two apart: after the quick reboot they have kept the leap's time without a break. Replies now name that [run of mesh time](../ages-of-values.md), and so does each saved date. While it lasts, the last date is exact. Once it has ended, the first date is possible too, and a value that only one of them expires is unsure.

| Tried | Outcome |
| --- | --- |
| Doubt every former date | Refused the means after ordinary stale first boots ([334](334-stale-first-boot-vetoes-means.md)) |
| Doubt them once the side's calendar shows that the time went back | Kept, but the calendar of a short spell never reaches a disk |
| Believe any run that began before the date's | Failed on real processes, when the others came back at once on the right time |

**What is left** is a value that was set while the time was ahead, as in 3d43e06. It has one date, and reads like any value after a short power cut of all, so doubting it would refuse the figures after each of those. A leap among routers that have never met their mesh, or of one or two clocks that later meet more, is still taken for a correction, or two stale routers from a bench would have a veto.

**Tests.** `TestAValueAgesWhileAllAreOffForAsLongAsTheTimeWasAhead`, `TestADateThatWasPutBackHidesNoTimeOff`, and the case `off-as-long-as-the-time-was-ahead`, wrong in 40 of 40 runs before and none after. Five real processes counted the expired values before, and refuse that field now. `TestOpenWrongAnswer` expects `set-while-the-time-was-ahead` to fail.

**Cost.** A full reply to a probe is 6 bytes longer, or about 13 after a leap ahead. A value that was set on a stale mesh time becomes unsure after a later power cut of all, for as much of its life as that time was stale, or until it is set again. 6,013 epochs of the swarm's scenarios with dates answered 86.0% before and after.

**Since then** replies name [a leap back](../ages-of-values.md#the-rule), so a router that was off meanwhile adds it to the age. The case `off-while-the-time-is-put-back` was wrong in 20 of 20 seeds, and is now in none. What was unsure is missing. If most clocks were ahead alike and all routers were off as they were put right, nothing shows it. That is now among the assumptions, and `set-while-the-time-was-ahead` still shows it.

## An independent reading

A model that wrote none of this agrees that no fix is possible. Clocks that are a month ahead, a month without power and right clocks leave the same readings as right clocks around a short power cut.
The value must be missing in the first history and count in the second. Believing a date only while its run lasts would pick the first, and so lose every confirmed value with a `max_age` at each ordinary power cut of all.
