# 336: with one set clock in a mesh, a reboot had the means refused
Status: fixed.

**Found by** a model testing the fix of [324](324-unknown-age-withholds-means.md). Of four routers only the founder had a clock, and it rebooted.

**Cause.** One clock's time was taken for no date, and that was a doubt.

**Fix.** A value is [unsure](../ages-of-values.md) only where a side has seen its time go back.

**Test.** `TestAgesHoldThroughRandomLives` allows no other doubt. The reproduction passes on real processes.

**Cost.** While one fast clock rules a mesh of unset ones, dated values can be missing, as in `3d43e06`.
