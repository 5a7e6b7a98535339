# 2318: a bad day writes the flash 576 times

Status: open. It is the price of [31](031-stale-count-on-disk.md) and [63](063-half-the-month.md), and breaks no promise.

**Found by** a model [reading the changes](../second-reading.md).

The rations allow 576 writes a day, where `612102d` allowed 23. Each is charged 2 KiB, which is [a guess](../flash-log.md). On NAND a write may cost two to four times that, and no raw flash was measured.

**Worked through and dropped.** Charging 8 KiB a write would cut the writes to a quarter. The counts would then have about 90 a day, where a mesh of 100 under the brief's churn changes 150 times, so 31 would be an everyday loss.
At four times the charge, 576 writes take 4.5 MiB a day, or 16 GiB in ten years. That is 160 erasures of each block on 100 MiB of NAND that levels its wear. This is arithmetic, and no measurement.

**Test.** `TestOpenABadDayWritesNoMoreThanEarlierReleasesDid` in `internal/saving` is expected to fail.
