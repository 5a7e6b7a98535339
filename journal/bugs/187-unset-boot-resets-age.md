# 187: after a restart with unset clocks, a value's age began again
Status: fixed.

**Found by** a model testing the fix of [114](114-values-dated-1970.md). Values at 26 s of a 30 s `max_age` still counted at 48 s, after a polite restart of all.

**Cause.** While there was a date, no age was saved until the value had expired.

**Fix.** The age is saved at a polite stop, and each quarter of a `max_age` but at most every six hours. Across a restart without a reboot, the system's uptime makes it exact.

**Tests.** "a polite stop, then an unset boot" and "a crash without a reboot or a date" in `TestAValueAgesFromItsWriteWhateverTheClockDoes`. The reproduction passes on real processes.

**Cost.** One more write a day for a value that is measured daily and lasts three, and up to one a stop. What a power cut hides is still open, as [210](210-age-unknown-without-a-date.md).
