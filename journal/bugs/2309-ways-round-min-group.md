# 2309: the values of a hidden group can be worked out

Status: open, not tried.

**Found by** the model that built [members' privacy](../members-privacy.md).

`min_group` hides only a field's own figures. A small group's values can still be read by subtraction, from extremes, or from a classifier's counts. [The manual](../../docs/security.md#members-privacy) lists the ways.

**Test.** `TestOpenAHiddenGroupsValueCannotBeHadBySubtraction` in `internal/api` is expected to fail.
