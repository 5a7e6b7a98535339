# 3064: a true `--on-time` relabelled numbers that were set under unset clocks

Status: fixed.

**Found by** a model testing the operator's tools, on real processes. Every router of `b1624841` had a change of unit in time, but unset clocks kept it waiting. Numbers that were set then counted in the new unit after the upgrade and the vouch.

**Cause.** Their dates were worked out when the clocks were set, and lay after the revision's first epoch.

**Fix.** That of [3061](3061-upgrade-after-set-clocks.md). The status no longer advises the option for them.

**Test.** `TestAnUpgradeGoesByNoDateThatALeapHasMoved` in `daemon`. The finder's script passes.

**Cost.** See there.
