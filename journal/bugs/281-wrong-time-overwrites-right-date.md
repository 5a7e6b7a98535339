# 281: a spell of wrong mesh time overwrote a confirmed, right date
Status: fixed.

**Found by** a model testing the fix of [264](264-stale-date-still-final.md). 3d43e06 passes. Four routers came back with clocks a month stale and outvoted a fifth, which rebooted before the time was right again. Its fresh value was then missing.

**Cause.** In the boot that gave it, a date moved with each leap, and the last one became final. That takes every leap for a correction. A leap ahead kept a value young in the same way, and marks on an unset time had the same fault.

**Fix.** A leap keeps the date that it replaces. After a reboot the age is the least that any of them gives, of those that the uptime has not disproved: since [300](300-time-ahead-hides-time-off.md), the value is unsure if another of them makes it too old. See [the rule](../ages-of-values.md).

**Not built.** The finder proposed to keep a date that the router's own clock agreed with. But a stale founder's clock agrees too, and a router without a clock would gain nothing.

**Test.** `TestAgesHoldThroughRandomLives` had excused every life whose boot ended on another time than it began. That excuse is gone, and 3,000 more lives keep returning to one time. The code before fails 211 of the 6,000. Three rows of `TestAValueAgesFromItsWriteWhateverTheClockDoes` and `TestAnUnsureValueStillExpiresOnTime` have a time that is behind, one that is ahead, and a right one between two wrong ones.

**Cost.** No more writes. Up to 150 bytes on disk for a value that has seen leaps. And bug 300.

The same model found that the guide's backup line failed if the folder's name ended in a slash. `TestABackupsNameMayEndInASlash` runs the mended line.

**Since then** [the rule has changed](../ages-of-values.md#the-rule): after a reboot, a value that no dates prove fresh is missing, and the status says why.
