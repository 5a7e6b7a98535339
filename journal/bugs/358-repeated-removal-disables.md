# 358: a repeated removal left OpenWrt's service disabled

Status: fixed.

**Found by** a model testing the operator's tools. It was shown on the real hooks, with a stand-in for the init system.

**Cause.** The second run took the first one's `disable` for the operator's.

**Fix.** The list that a removal leaves for sysupgrade is written first, and marks a repeat.

**Test.** `TestARepeatedRemovalDisablesNothing` in `packaging`.

**Cost.** Nothing measurable.
