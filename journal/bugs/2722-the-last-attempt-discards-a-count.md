# 2722: a last attempt that misses the count discards the one before

Status: fixed. It cost an id, and gave no wrong answer.

**Found by** `TestASilenceIsDoubtedThoughItsJudgesFirstCopiesAreLostToo` after a redraw, in one seed of 16, and traced by a model.

**Cause.** One doubt among 59 routers leaves the count near the edge of its tolerance, and each attempt draws that bound anew. The second attempt's was 185, which serves the count, and the third's 217, which does not. A result with only the count was kept back for a better one, and then forgotten.

**Fix.** If the last attempt misses the count and the one before has it, the mixer delivers that one. It costs no packet.

**Test.** `TestACountThatOnlyTheLastAttemptMissesIsServed` in `mixing`. That seed also passed with only this change.
