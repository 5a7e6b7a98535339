# 2323: floors with next to no room

Status: open, not tried.

**Found by** a model that [redrew the tests' seeds](../choosing-among-mends.md#cost-or-redraw).

One more packet or random draw redraws every run. Open bugs then turn some floors red by chance, which has decided which fixes were released.

Those with least room are `links-die`, `ten-slow-and-lossy`, `wiped-behind-nat`, `load/storm`, `real-day` at 1,000, `mixer-then-its-executors` and `founder-with-a-wrong-clock`.
Retries or pooled seeds would weaken them, so the mend is to fix the faults behind their refusals.

**Test.** None. It would need a seed that misses a floor, and the next redraw would turn that test red, which is this bug again.
