# 006: a router is left out if its doubts reach only an executor that is then cut off

Status: open, tried.

**Found by** a model searching the hand-in ([hand-in](../hand-in.md)).

**Rate.** Once in 1,800 seeds of a scenario that was not kept. The tests aim the losses by kind of packet, so their rates say nothing of a real line.

**Cause.** No doubt is acknowledged, so the router stops after a fixed number.

**Fix.** In part, by the last word, which repeats the doubt over the links at E/15. If only the first 3 s of doubts go astray, 16 of 20 seeds were wrong at `3d43e06`, and none is now.

**Left.** If the last word goes astray too, 20 of 20 are wrong, and 15 even without the cut.

**Test.** `TestTheFirstDoubtsReachOneExecutorThatIsCutOff` in `internal/protocol/mixing`, and `TestAllDoubtsReachOneExecutorThatIsCutOff`, which is expected to fail.
