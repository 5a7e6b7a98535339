# 3121: the page printed `1E100` for an open bin

Status: fixed.

**Found by** a model testing the clients. For a field without `min` or `max`, the list of every figure had `-1E100 to 2` and `10–1E100`.

**Cause.** The API ends such a span at the limit of all numbers. The page worded that only in its cards, and only for a span of one bin.

**Fix.** Every range with such an end reads `2 or less` or `10 or more`, as in `stats`.

**Test.** `TestPageWordsTheOpenEndsOfBins` in `api`.
