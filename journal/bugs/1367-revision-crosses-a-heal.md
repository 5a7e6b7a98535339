# 1367: a revision that crossed a heal left a router out

Status: fixed for the routers that such a result counts. The count was wrong.

**Found by** a model playing [dense histories of words](../words-by-counts.md). A history made for it was wrong under 2 of 500 seeds from 33000, and is right under both now.

**What happened.** A cut between two sides of three healed just before the mixers met, and a revision crossed it. One router of the side that lacked it had joined the pass, and stayed with the earlier questions. The other two changed over, and served a count of exactly 2.

**Cause.** A mixer whose questions changed late proposes no result. But the other side's mixers had long had the revision, and mixed in that pass though it did not cover them.

**Fix.** A router whose questions changed late refuses a result that counts it. In an ordinary late revision there is no result anyway.

**Cost.** A router that gets a revision only in an epoch's last E/4 refuses that id, though the others may answer. In 300 scenarios of the operator's work (up to 30 routers, from seed 2000003300000), the answered share was 87.89% before and 87.92% after this and the label's fixes.

**Limit.** The result is still sealed, so a joiner could serve it. No run has shown that. Stopping the seal would let any one late mixer withhold the mesh's answer.

**Tests.** `TestARouterThatARevisionReachedLateRefusesAResultThatCountsIt` in `protocol`. `TestARevisionThatCrossesAHealLeavesNoRouterOut` in `sim` plays one of the two seeds.
