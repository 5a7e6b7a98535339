# 186: a first start after the upgrade with unset clocks revived expired values
Status: fixed.

**Found by** a model testing the fix of [114](114-values-dated-1970.md), which caused it.

**Cause.** An earlier program's record has no ages, and that read as an age of 0.

**Fix.** That of [185](185-upgrade-revives-expired.md). The record gets its ages in one write once the mesh has the date.

**Test.** `TestAnUpgradeRevivesNoValue`. The reproduction passes on real processes.

**Cost.** Until that write, dated values are missing in 1970, as they were in 3d43e06.
