# 332: an old change of region let a heal hide an outage

Status: fixed.

**Found by** a model testing the fixes of the data folder and the outages. It is 256 again.

**Cause.** The fix of [310](310-reboots-end-an-outage.md) took a region's gain for movers coming back, however long ago they had gone.

**Fix.** Only those who moved during the loss, and only if the total is level.

**Test.** `TestAnOldMoveLetsNoHealHideAnOutage` in `internal/history`.

**Cost.** Nothing measurable.
