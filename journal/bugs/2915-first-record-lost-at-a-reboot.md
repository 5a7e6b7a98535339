# 2915: a `--record` number of a router that joined a minority was lost at its next reboot

Status: fixed. It came with the rebuilt [rules of units](../units-of-numbers.md), and was in no release.

**Found by** a model testing the fixes, on real processes. A revision changed a unit, a router joined a side of under half, and its number counted. After a power cut it was missing for good, and the status named the mesh file's unit.

**Cause.** Until most of the mesh has answered, a first record is placed afresh by its age. A reboot loses the exact age, so what was known was overwritten.

**Fix.** The number keeps the digest of the revision under which its age placed it. Without an exact age it stays as it is while that revision is in force. Later revisions and clocks that go back are [2918](2918-first-record-reboot-and-revision.md).

**Test.** `TestAFirstRecordKeepsItsUnitOverARebootOfItsMinority` in `mesh`. The finder's script passes.

**Cost.** About 30 bytes for each such number.
