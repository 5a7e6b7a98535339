# 2163: a number that was set just after two missed revisions was never counted

Status: fixed. It came with the fix of [2148](2140-units-of-a-write.md), and was in no release.

**Found by** a model trying to break that fix, with a write just after a heal.

**Cause.** The whole patched record was held to the missed revisions, so the new value's unit was "not known" too.

**Fix.** The old record is held to them before the write is applied.

**Test.** `TestANumberSetJustAfterMissedRevisionsCounts` in `daemon`.

**Cost.** Nothing.
