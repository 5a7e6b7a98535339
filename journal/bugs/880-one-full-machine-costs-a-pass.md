# 880: one full machine can cost a pass

Status: open, tried.

**Found by** a model mending [the storms](../storms.md), whose remainder it is. That entry has the rates.

**Cause.** A slow machine that draws many mixers stays full for five seconds or more, even with its routers paced. Its mixers get heirs, and a few of its routers' doubts outlast the attempts.
An election as the reservations begin can still fill all machines once.

**Tried.** Fewer routers for a mixer behind a queue made it worse. Asking for acknowledgements after the last copy saved most of one lost id in four. Nothing spreads turns by machine. [Later mends](../sick-machines.md) took it from 85.7% to 95.7%.

**Test.** `TestOpenMissingAnswer/880-` in `internal/lab/sim`, expected to fail. Its last machine is slower than the rig's.

**Read again,** six new seeds lose 2 ids of 30. Of four traced ids, on two builds, three had a late first candidate or one that lacked a seventh of the routers, and no sound attempt after it. The fourth had doubts of routers behind the queue. No mend was built.

**Since the fix of [1701](1701-a-close-election-on-slow-machines.md),** the first of the test's seeds to lose an id is the twelfth, so it now searches 80.
