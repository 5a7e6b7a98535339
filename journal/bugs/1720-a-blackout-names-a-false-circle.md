# 1720: a mixer's blackout names a circle that is not there

Status: fixed. It cost ids, and gave no wrong answer.

**Found by** a model playing `region-cut` at 100,000 routers (`7dd1ba56`, 48 s, seed 46010). The majority lost three ids to two faults, against promise 7. Six runs at 10,000 had lost one in all.
Each of the three was lost to one or two mixers in a thousand, for a reason of its own: this one, [1721](1721-an-unsound-judge-doubts-the-healed.md) and [1722](1722-two-mixers-behind-one-blackout.md). A run at 20,000 showed none of them.

**What happened.** A token spreads by offers and replies, but word of a round trip to its owner only by replies, so five replies without it are usual early in a large pass. One mixer had had six when its line went dark.
It came back to the candidate and named another circle. The links of its 114 routers told nine in ten of the mixers, and all five attempts had an infinite term. Only a side that misses routers canvasses, so no calm day shows this.

**Fix.** A mixer that has named no circle, and has had no accept for E/40, forgets those replies.

**Not built.** Counting only the replies of late rounds: a site that hears the rest may get their candidate before it has five.

**By itself,** in the test's history, 28 of 40 seeds named two circles before, and none does now. With offers to the owner lost for E/50 or E/35 in place of E/60, 2 and 8 still do; those were not traced, and the test has the shortest.

**Test.** `TestAMixerThatMissedMostOfTheMixingNamesNoOtherCircle`.
