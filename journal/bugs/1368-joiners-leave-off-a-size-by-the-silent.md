# 1368: a joiner's leave comes off a word's size that lacked it

Status: open. The numbers are right. A run showed a usual count that was one too low, and the test shows `whole` with one router lost.

**Found by** a model playing [dense histories of words](../words-by-counts.md): 1 of 8,375 runs.

**What happens.** Amid refusals a router joins five, and the word is given at a router without an answer, which knows only of the five. One of those is lost, and the joiner leaves politely. Its leave is taken off the five.

**Cause.** The size is dated by the word, and a goodbye says only since when its process ran.

**Not tried.** Dating that size by the last answer. After a power cut every process is younger than that, so polite leaves could then label the side for hours.

**Test.** `TestOpenAJoinersLeaveComesOffASizeByTheSilentThatLackedIt` in `scope`, expected to fail.
