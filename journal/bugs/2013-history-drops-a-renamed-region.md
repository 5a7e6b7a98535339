# 2013: renaming a region hid its past

Status: fixed.

**Found by** a model testing the commands. After a revision, earlier points lacked the region, so their regions no longer added up, and `--group` refused it.

**Cause.** The history kept the old columns but served only those of the present questions. It also dropped a column that no point of the month had, though the hour's had it.

**Fix.** A point serves every count that it has, and a group that any point has can be asked for.

**Test.** `TestWhatIsNoLongerAskedStaysInThePointsThatHaveIt` in `history`. It replaces a test that asserted the bug.

**Cost.** None.
