# 420: a stale mesh time that nothing shows to be stale misjudges ages
Status: open, tried.

**Found by** the swarm's scenarios with dates, in 2 of 1,760 (seeds 1500000002626 and 1500000003305). All routers came back a day slow, a value was set, and its router rebooted as the time arrived. The value was then a day old, and missing. `3d43e06` has it too.

**Cause.** The value's only date was on a wrong time.

**Tried.** The side's calendar shows when mesh time has gone back. A date from such a time now gives only the most that the age can be, so the value is [unsure](../ages-of-values.md) and not missing. That mended both seeds.

**What is left** is a stale time that is no earlier than the disks remember, as when each clock resumes at its newest file. That reads on every clock like a short power cut, and the later reboot like a long one. Until the time is set, values also look too young by the outage; the answers bear that same time. Doubting these would refuse a small mesh's figures after every reboot.

**Tests.** `TestADateOnATimeThatWentBackExpiresNoValue`, and `TestAValueThatOnlyAWrongTimeHasDatedIsNotDropped`, which plays both histories and is expected to fail.
