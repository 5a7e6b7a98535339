# 354: a refused count hid a region's dip from the history

Status: fixed.

**Found by** a model testing the clients, by reading. It was not seen on real processes.

**Cause.** A dip was kept only if it lay below the count that its step shows.

**Fix.** It is kept too if the step shows none.

**Test.** `TestARefusedCountHidesNoDip` in `internal/history`.

**Cost.** Nothing measurable.
