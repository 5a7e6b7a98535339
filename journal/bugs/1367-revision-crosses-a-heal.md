# 1367: a revision that crossed a heal left a router out

Status: fixed. The count was wrong.

**Found by** a model playing [dense histories of words](../words-by-counts.md). A history made for it was wrong under 2 of 500 seeds from 33000.

**What happened.** A cut between two sides of three healed just before the mixers met, and a revision crossed it. One router of the side that lacked it had joined the pass, and stayed with the earlier questions. The other two changed over, and served a count of exactly 2.

**Cause.** A mixer whose questions changed late proposes no result. But the other side's mixers had long had the revision, and proposed one for a pass that did not cover them.

| Option | Outcome |
| --- | --- |
| A router whose questions changed late refuses a result that counts it | The first fix, now deleted. The result was still sealed, and a joiner served 7 for 8 in 3 of the test's 30 seeds. It also cost one late router an id that all others answered |
| A late mixer stops the seal | Not built. Any one could withhold the mesh's answer, and the late side may have no mixer |
| A mixer that is not counted never proposes | Not built. It would slow ordinary passes |
| **It does not propose if the pass holds a record whose questions changed late** | Taken |

Such a record is marked, and each exchange passes that on, so the mark is wherever the record's weight is. The proposer must then be counted and have had the revision for E/4, in which it has spread on that side.
One late router withholds nothing, since the mixers of its own side still propose. A pass without a mark sends the same bytes as before.

**Gain.** In 214 scenarios of the operator's work (up to 30 routers, from seed 2000004200000), none was wrong, and the answered share went from 86.89% to 87.11%. That is with the fix of 1368, which changes only labels.

**While releases differ,** a mixer of an earlier one ignores the mark.

**Tests.** `TestNobodyServesACountThatARevisionHasSplitAsACutHealed` in `mixing` builds the joiner's case. `TestARevisionThatCrossesAHealLeavesNoRouterOut` in `sim` plays one of the two seeds.
600 simulated runs with joiners, from seed 40000, had not shown that case.

**The first test's oracle was wrong.** It demanded a count of 8 from every router, also from the six of the other side, which promise 5b lets answer for themselves. They did so in 5 of 600 seeds from 40000, and in 16 after later changes, one of them among the test's 30. In all 16 the answer was labeled `partition` and had those six routers' own mean.
The test now allows just that: a router of that side, with the label, an exact 6, and bounds that hold that side's mean. All 600 seeds pass. Without this bug's fix it still fails, with 7 for 8.
