# 2345: the history lost a category's counts after a large one had come and gone

Status: fixed.

**Found by** a model testing the last fixes. After a revision had added a category of over 64 values, and another had removed it, points of the history lacked another category's counts.

**Cause.** All points had one list of columns: those asked now, and up to 64 that no longer were, the latest first. A large category that went filled those, and older counts were deleted. Sums and the means of groups had the same limit.

**Fix.** Each point keeps the columns of its own questions, so a revision moves and drops nothing. On disk the month is still in the present columns, which earlier releases read, and what that leaves out is beside it.

**Test.** `TestALargeCategoryThatComesAndGoesTakesNoCountFromEarlierPoints` in `history`, before and after a restart. It was not shown on real processes.

**Cost.** For a month after a revision that removes a value, the file holds the earlier points' counts twice. Going back to `b1624841` drops the counts and figures that are no longer asked.
