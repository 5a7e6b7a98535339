# 301: a router that had missed a word undid it

Status: fixed.

**Found by** a model testing the fixes on real processes. Three of 10 died, a fourth was switched off, and the six accepted their losses. After a power cut the fourth was up first, and all seven said `partition` of 10 for a day. `3d43e06` has it too.

**Cause.** The six came as joiners, so they had no vote, and a label from before a gap yielded only to a larger usual size. Handing the word in at every start had hidden that until the fix of [251](251-future-word.md).

**Fix.** A label also yields to the disk of a larger side that has been whole, at less than the usual size, since the label began. A side that ran all the while does so only if as many routers have come as it had, so one disk from beyond a cut does not end its label.

**Test.** `TestARouterThatMissedAWordDoesNotUndoIt` in `internal/protocol/labeltest` has eight forms, which all failed before. `TestOneDiskFromAForgivenSideEndsNoRunningSidesLabel` holds the limit. `TestRoutersThatRanOnWithoutAWordYieldThoughTheRestReturnOneByOne` has the slow return. The finder's script passes on real processes. The label's swarm fails in none of 222 scenarios from seed 9000000700000, as before.

**On the way.** Keeping the word on disk for its own label was rejected on paper. It needs that one router to return, and both sides of a cut share a `since`, so it would forgive the other side too.

**Cost.** Such routers hand in their disk's memory while the label stands, with the count that they found, so they may return one by one. The first form of this fix caused bugs 305 and 311.
