# 2101: the feeder deleted a value that a member had set

Status: fixed.

**Found by** a model testing the operator's tools, on real processes.

**What happened.** With `model` as a closed category, the node refused the device's own text, and the feeder then removed the member's value, daily.

**Cause.** It chose fields by their names alone.

**Fix.** It also looks at the type: `model` and `firmware` must be open categories, the others numbers, and `uptime` in seconds.

**Test.** `TestFeederLeavesAloneAFieldThatOnlySharesADeviceFieldsName` in `packaging`.

**Cost.** A closed category that happens to list the device's text is no longer filled.
