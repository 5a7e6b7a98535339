# 3061: an upgrade gave old numbers the new unit, if stale clocks had been set

Status: fixed.

**Found by** a model testing the operator's tools, on real processes. Under `b1624841` a change of unit applied on time, and the clocks were then set forward. After the upgrade every older number counted in the new unit.

**Cause.** The leap had moved the numbers' dates past the revision's first epoch.

**Fix.** A date counts for nothing if the record has a former one, or if it lies before the start of its run of mesh time.

**Test.** `TestAnUpgradeGoesByNoDateThatALeapHasMoved` in `daemon`. The finder's script passes.

**Cost.** `--on-time` cannot bring such a number back. A restart of all routers without a reboot also begins a new run.
