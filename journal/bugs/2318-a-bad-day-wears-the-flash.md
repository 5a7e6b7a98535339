# 2318: a bad day writes the flash 576 times

Status: open, not tried.

**Found by** a model [reading the changes](../second-reading.md).

The rations allow 576 writes a day, where `612102d` allowed 23. Each is charged 2 KiB, which is [a guess](../flash-log.md). On NAND a write may cost two to four times that, and no raw flash was measured.

**Test.** None.
