# 306: a few right clocks kept a wrong mesh time
Status: fixed.

**Found by** a model testing the last fixes of the protocol. Five of eight routers had clocks a month slow, and were stopped for good. The other three still served month-old ids 26 ids later. `3d43e06` corrects itself within seven.

**Cause.** The fix of [303](303-outvoted-pair-leaps.md) gave outvoted clocks no weight among fewer than five votes, and being outvoted never lapsed.

**Fix.** Three outvoted clocks that agree count again, the router's own among them. One or two keep the mesh's time, as a router that loses its line must, until their side is `whole` with under five routers. The quorum is then gone for good, by slow leaves or by the operator's word.

**Not built.** Goodbyes as the evidence. They would miss routers that crash, and those that were no links.

**Test.** `TestRightClocksPrevailOnceThoseThatOutvotedThemAreGone`. Both cases pass on real processes, and so do the three of 303.

**Cost.** Three routers with one wrong time that are cut off together follow it, as in `3d43e06`. Over 40 seeds of such a cut among nine, the answered share is 81.0%. It was 92.1% just before, and 76.2% in `3d43e06`.
