# 806: joiners that lose the mesh amid heavy loss each count only themselves

Status: the wrong count is fixed. Open: on a lossy line a joiner that is cut off within a whole epoch has no answer until the cut heals.

**Found by** a model running the swarm on `612102d`, as `swarm:6262000903`. It is not bug 12, as was guessed.

**Cause.** A joiner refuses to answer alone until it has had time to hear of those that joined with it. That went by the clock, though at 56% loss four joiners had heard nothing of each other in 0.19 E.

**Fix.** It also takes eight replies, and replies to three in four of its probes, or else a whole epoch. With replies to half of them, 2 of 200 seeds were still wrong by a lucky start.

**Test.** `TestCase/joiners-amid-loss-lose-the-rest`, of whose 20 seeds 6 were wrong. It was not played on real processes.

**Cost.** A joiner on a lossy line that is cut off within its first epoch refuses until it meets the mesh again.

**What is left** shows in `TestOpenRefusalsAfterAFault/806-` in `internal/lab/sim`, expected to fail.
