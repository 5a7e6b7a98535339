# 334: after a first boot on stale clocks, one reboot had the means refused
Status: fixed.

**Found by** a model testing the fix of [324](324-unknown-age-withholds-means.md). Two routers first booted a month stale and met each other. They got the time and joined, and one later rebooted.

**Cause.** The stale date stayed among the former ones, and gave the greatest age.

**Fix.** A value is [unsure](../ages-of-values.md) only where a side has seen its time go back.

**Test.** `TestAgesHoldThroughRandomLives` allows no other doubt. The reproduction passes on real processes.

**Cost.** Part of [300](300-time-ahead-hides-time-off.md) stays open.
