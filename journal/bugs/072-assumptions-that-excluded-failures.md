# 072: the bound's assumptions excluded exactly the histories that failed

Status: fixed.

**Found by** a model reading the project's records.

**Cause.** Three histories broke the bound, and each was written into the docs as an assumption.

**Fix.** They are bugs [19](019-two-executors-lag.md), [20](020-only-three-executors-hold.md) and [21](021-all-holders-of-a-doubt-fail.md), and the bound now survives them. The docs still list an assumption for each, but a narrower one: it takes that history, and the loss of the new packets as well.

**Test.** Five cases of `TestAFamilyFails`.

**Cost.** See those bugs.
