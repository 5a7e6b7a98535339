# 2482: a kept draft vouched that no revision lay between

Status: fixed. It came with the second fix of [2160](2160-first-unit-after-a-skipped-number.md), and was in no release.

**Found by** a model testing that fix, on real processes. One draft was signed twice away from a node, as revision 1 with ms and as 2 with s. A router that was off for both served 25 ms as 25 s.

**Cause.** A lineage was taken to list every revision that had been in force. It tells only what the text was made from.

**Fix.** Each number between must be that of a revision which the router has held. At first `sign` could also vouch that a number was skipped, which caused [2661](2661-a-skipped-number-was-used.md). [Today](../units-of-numbers.md) a lineage counts only if it describes the number just before.

**Test.** `TestAUnitIsTheFirstOnlyIfNoRevisionBeforeItCanHaveNamedAnother` in `mesh`. The finder's script passes on real processes.

**Cost.** A router that is away while a first unit comes under a skipped number must have that number set again.
