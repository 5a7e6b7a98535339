# 1721: one judge that saw loss costs the id after a heal

Status: fixed where the history shows three slots of the cut. It gave no wrong answer.

**Found by** the model that traced [1720](1720-a-blackout-names-a-false-circle.md), in both of two runs at 100,000.

**What happened.** In the second id after a heal, a returned router's history has only a few slots on the other side. One or two mixers in a thousand had seen loss in just those, and doubted each such router: 9 in one run, and 97 in the other.
The result counts nobody of the region that was cut off, so a single doubt from there costs its fraction.

**Fix.** If a history begins with three slots under one other winner in office, a judge that would doubt it keeps silent, and the rest of its family of five judge. If all keep silent, the router gives its own doubt.

**Not built.** Taking such a history as proof before any judge, which mesh-wide loss could forge. Having such a judge skip its turn, which would hide that loss from the strain.

**By itself,** the majority lost that id in 24 of 30 seeds of the test before, and in none now.

**Test.** `TestAJudgeThatSawLossDoesNotDoubtTheRoutersBackFromACut`.
