# 306: a few right clocks keep a wrong mesh time

Status: open, not tried.

**Found by** a model testing the last fixes of the protocol. Five of eight routers had clocks a month slow, and were stopped for good. The other three still served month-old ids 26 ids later. `3d43e06` corrects itself within seven.

**Cause.** The fix of bug 303 gives outvoted clocks no weight among fewer than five votes, and being outvoted never lapses.

**Fix.** None yet. It mirrors bug 303, so only evidence that the others are gone can tell them apart, such as polite leaves or `accept-losses`.

**Test.** `TestRightClocksPrevailOnceThoseThatOutvotedThemAreGone` in `internal/protocol/meshtime`, expected to fail.

**Cost.** None.
