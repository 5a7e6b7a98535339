# 282: a return hid two further failures

Status: fixed.

**Found by** a model testing the later fixes of the clients. Two more of north failed as six of west came back, and north's loss stayed at 4. The released program had it right.

**Cause.** The fix of bug 255 took any small drop for a move unless the total fell.

**Fix.** When the total grows, a drop is a move only if gains other than returns cover it.

**Test.** `TestAReturnHidesNoSmallFallAndUndoesNoMove` in `internal/history`.

**Cost.** Nothing measurable.
