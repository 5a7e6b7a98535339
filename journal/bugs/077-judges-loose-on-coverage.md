# 077: the judges are loose on coverage

Status: open, not tried.

**Found by** a model reviewing the tests. A missing router can hide among many blurred ones, the lab misses chains of short cuts, stalls excuse almost anything, and the audit asks only 97% on uneven lines.

**Cause.** See [judges](../judges.md).

**Fix.** None yet.

**Test.** None: no history has been written that the judges pass wrongly on coverage. Bug 78's test does that for the label.

**Cost.** None.
