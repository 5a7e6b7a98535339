# 3170: an expired value counted as fresh once the clocks were set

Status: fixed, by undoing the fix of [3066](3066-value-lost-when-clocks-are-set.md). No release had it.

**Found by** a model testing the changes to ages and units, on real processes. Clocks booted from one fixed date, before and after five days without power. Two services started 15 s after the others. When a time service set the clocks, their values were dated to the present, and counted for another `max_age`.

**Cause.** `Reckoned` took the new run of mesh time for that of the write, since the router's own clock agreed. It let the date move with the next leap.

**Fix.** That rule is gone. No run of mesh time opens a date again.

**Test.** `TestARunThatOnlyLooksLikeTheLastKeepsNoValueFresh` in `mesh`, which had assumed that the router's clock would disagree. The finder's script passes.

**Cost.** 3066 needed another fix.
