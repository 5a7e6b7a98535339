# 182: a value named like a setting was removed without being named

Status: fixed.

**Found by** a model testing the operator's tools. Dropping `"open"` from the values of a category with `open = true` needed no `--remove`.

**Cause.** A field's settings and values were compared as one list of names.

**Fix.** They are compared apart.

**Test.** `TestAValueAndASettingOfOneNameAreRemovedApart` in `internal/mesh`. The case passes on real processes.

**Cost.** None.
