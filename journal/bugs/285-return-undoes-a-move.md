# 285: a return undid a move

Status: fixed.

**Found by** a model testing the later fixes of the clients. Six failed, two others changed their region, and the six returned. Two were still called missing.

**Cause.** Any gain in a region was taken for its movers coming back.

**Fix.** Only as many as other regions lost in that step are.

**Test.** `TestAReturnHidesNoSmallFallAndUndoesNoMove` in `internal/history`.

**Cost.** Nothing measurable.
