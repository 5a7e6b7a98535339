# 335: a router that was set up with a fast clock had the means refused
Status: fixed.

**Found by** a model testing the fix of [324](324-unknown-age-withholds-means.md). It ran alone two hours ahead, and then booted among seven with a right clock.

**Cause.** A date in the future gave no age, and that was a doubt.

**Fix.** A value is [unsure](../ages-of-values.md) only where a side has seen its time go back.

**Test.** `TestAgesHoldThroughRandomLives` allows no other doubt. The reproduction passes on real processes.

**Cost.** Such a value ages by its uptime alone until its date has passed.
