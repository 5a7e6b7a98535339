# 1369: the checker takes another side's answer for a side's own past

Status: fixed, in the checker. An [independent reading](../third-reading.md#rulings) found that the promises allow the label.

**Found by** a model playing [dense histories of words](../words-by-counts.md): 2 of 8,375 runs.

**What happens.** Two routers have written off the other four, and say `whole`. Two of those are left when the cut heals. The four say `partition` of 6, and the checker convicts that, though neither side is the smaller.

**Cause.** During the heal, the checker lets the duty of the two go on from the other side's last answer. `standing.supersedes` then takes that answer for their own past, which they may not go back to.

**Fix.** Of equal duties, the checker follows that of the side's own last answer.

**Tests.** `TestSidesOfOneSizeMayMergeUnderTheLabelOfEither` in `check` builds the history. It still convicts a size that neither side had, and the same label once the four have said `whole`. `TestTheCheckerTakesNoOtherSidesAnswerForASidesOwnPast` in `sim` plays it.
