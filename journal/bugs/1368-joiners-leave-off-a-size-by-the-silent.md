# 1368: a joiner's leave came off a word's size that lacked it

Status: fixed. Open: after a forced word, the polite leave of a router that restarted amid refusals is a shortfall.

**Found by** a model playing [dense histories of words](../words-by-counts.md): 1 of 8,375 runs.

**What happened.** Amid refusals a router joins five, and the word is given at a router without an answer, which knows only of the five. One of those is lost, and the joiner leaves politely. Its leave was taken off the five.

**Cause.** The size was dated by the word, though it is made from the side's earlier sizes.

**Fix.** It now stands for the answers that it was made from, so only a process that was in all of those comes off it.
That date alone would mend one id: the next answer is as large, and so was taken to have all of its routers. So the size is also kept if a younger process has started or left, as it is without a word.
That covers a second form, which the test found: the joiner is counted in the lost one's place, and leaves ids later.

**Cost.** After a forced word, the polite leave of a router that restarted amid the refusals is a shortfall until that fades. The promise allows it, since a leave only may be taken off. No test of `labeltest` changed, nor did the summary of 142 scenarios from seed 9000004200000.
`TestTheLeaveOfOneThatRestartedAmidRefusalsComesOffASizeByTheSilent` in `scope` is expected to fail: that goodbye is the same as a joiner's.

**Tests.** `TestAJoinersLeaveComesOffNoSizeByTheSilentThatLackedIt` in `scope`: 10 of its 12 histories failed before. The test beside it keeps a counted router's leave off.
