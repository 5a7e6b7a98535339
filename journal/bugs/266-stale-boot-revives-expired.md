# 266: a boot with clocks that were behind revived expired values
Status: fixed.

**Found by** a model testing the fixes of the values' dates. 3d43e06 has it too. With clocks a month behind, fresh values went missing instead.

**Cause.** Any mesh time after 2025 was believed, even against the saved age.

**Fix.** The part of an age that the uptime has measured is saved apart, and a date that gives less is ignored: see [the ages of values](../ages-of-values.md). So a value that is dated far ahead now ages by the uptime, where it was dropped.

**Test.** `TestAgesHoldThroughRandomLives`. Both forms of the reproduction pass on real processes.

**Cost.** Under such clocks the time spent off is unknown, as in [210](210-age-unknown-without-a-date.md). A value that expired while off has its age saved until its running time passes `max_age` too.
