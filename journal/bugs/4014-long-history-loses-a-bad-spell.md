# 4014: a bad spell left no trace in the day or the month

Status: fixed.

**Found by** a model that used the system as an operator would, on real processes.

**Cause.** Each step kept only its answer with the fewest routers.

**Fix.** A point also holds the least and the most of each kept mean in its step, as two 16-bit floats rounded outward. A step in which nothing moved stores none. An answer in another unit is left out.

| Eight fields by eight regions, all moving | File, bytes | A day's four writes, bytes, of a ration of 262,144 |
| --- | --- | --- |
| Without ranges | 277,566 | 206,480 |
| 4 bytes each, chosen | 326,000 | 254,888 |
| 12 bytes each, as the other figures, by arithmetic | 416,000 | over the ration |

**A wrong guess.** I took the fullest history to need under half of its ration. It needed 79% before, since a write is charged its share of the next snapshot. At 97%, such a mesh's cuts and losses soon have to wait for their write.
More fields, or a year, need a format that appends a finished step and never rewrites it.

**Not done** here: the average of a step's means and the range of its sums, which [the reports](../a-year-of-reports.md) have, and ranges of percentiles.

**Test.** `TestABadSpellShowsInItsStepThroughARestartAndARevision`, `TestAMonthWithEveryRangeFitsItsRation`, and `TestPageShowsABadSpellInTheMonth` in a browser.
