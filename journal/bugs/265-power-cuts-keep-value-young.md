# 265: in a mesh without the date, frequent power cuts kept a value young for ever
Status: fixed.

**Found by** a model testing the fix of [114](114-values-dated-1970.md), which caused it. After 50 s of running in spells of 5 s, a value with a `max_age` of 24 s was 1 ms old.

**Cause.** The age was saved only after a quarter of `max_age` in one run. And mesh time was ignored for being no date, though the other routers had kept it running. 3d43e06 went by it.

**Fix.** The age is saved each time that the uptime doubles, so a run loses at most half of itself or a 64th of `max_age`. See [the ages of values](../ages-of-values.md).

**Test.** `TestAgesHoldThroughRandomLives`. The reproduction passes on real processes.

**Cost.** By the schedule, at most four more writes of the record after a start at the default `max_age`, the first after 68 minutes. If a whole mesh without the date never runs for that long, its values do not age.
