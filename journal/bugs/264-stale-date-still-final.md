# 264: a stale clock still made fresh values count as missing
Status: fixed.

**Found by** a model testing the fix of [184](184-stale-clock-dates-record.md). A router was set up with a stale clock, which was set after a reboot and before the program started: 3d43e06 got that right. Or two such routers had linked on a bench, and their programs restarted.

**Cause.** The step of a lone router's clock was taken for age. And any link made a date final, so that it beat the exact age from the uptime.

**Fix.** [One rule](../ages-of-values.md): the uptime decides within the boot of the write, and a lone router's clock is no evidence.

**Test.** `TestAgesHoldThroughRandomLives`. Both cases of the reproduction pass on real processes.

**Cost.** [Bug 263](263-right-date-thrown-away.md) now holds on a router with a battery clock too, as in 3d43e06. Two stale routers that link and then reboot keep their wrong dates, as does a founder with a stale clock: they were a mesh whose clocks were all wrong. 3d43e06 does the same.

**Since then** [the rule has changed](../ages-of-values.md#the-rule): after a reboot, a value that no dates prove fresh is missing, and the status says why.
