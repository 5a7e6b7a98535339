# 872: the rig held routers that their machine had starved to be running

Status: fixed, in the lab. What is left: that excuse is wide, and in one run on 300 machines left 98% of the answers with only the weak check.

**Found by** a model that saw 40 processes on two busy cores serve an exact 38.

**Cause.** At a 6 s epoch and the lowest priority beside one busy loop a core, 5 of 16 runs served 32 to 39. In the twelve that we traced, every router left out after its start had stood still in that epoch, those that we timed for 0.2 to 0.9 s and mostly several times. That is a pause, and so a blur, but the rig knew only of those that a scenario asks for.
The one count of 1 in those traces was of a launch's first epoch, which the others had started too late for. The lead of a count of 1 on a patched build may be that; it did not show otherwise.

**Fix.** The rig tells the checker of each half epoch in which a process reports a stall and the kernel kept its threads waiting for E/64. The process's word alone would excuse one that blocks itself. Ten further runs had no wrong answer.

**Test.** `TestAStarvedNodeMayBeMissingOnlyFromTheEpochsThatItWasStarvedIn` in `rig`. What is left has no expected failure: a history holds only the half epoch of a stall, so a right excuse and a needless one are the same input to the checker.
