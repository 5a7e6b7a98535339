# 2402: a polite stop just after the clocks were set back gave `partition`

Status: fixed. `b1624841` does it too.

**Found by** a model testing lines and clocks, on real processes. Seven routers that were a minute fast got the time, and one was stopped politely before the next answer. The six said `partition`.

**Cause.** After a leap back, all ids up to the next answer have one date. The goodbye named the date after that, so it was put off, and the links then dropped it with all leaves of the former calendar.

**Fix.** Such a goodbye names that one date, and says that its last record may be in the answer. The links keep it for one more id.

**Test.** `TestAPoliteStopJustAfterTheClocksWereSetBackKeepsTheMeshWhole` in `labeltest`, for 24 moments and steps. The finder's script passes on real processes.

**Cost.** None.
