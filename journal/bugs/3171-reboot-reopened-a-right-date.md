# 3171: a wrong time in a later boot replaced a right date

Status: fixed, by undoing the fix of [3066](3066-value-lost-when-clocks-are-set.md). No release had it.

**Found by** a model testing the changes to ages and units, on real processes. A value was set on right clocks, and its router rebooted. Its peers then rebooted with wrong clocks and outvoted it. After a power cut of all with right clocks, the value was missing until it was set again.

**Cause.** `Reckoned` opened the date in the later boot, so the wrong time overwrote it on disk.

**Fix.** The same as that of [3170](3170-expired-value-revived.md).

**Test.** Two rows of `TestAValueWhoseAgeIsKnownExpiresOnTime` in `mesh`, for clocks behind and ahead. The finder's script passes with both.
