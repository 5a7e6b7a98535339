# 325: a word counted the joiners of an older disk twice

Status: fixed.

**Found by** a model testing the operator's tools. The power failed just after a word at 7 of 10. The seven then said `partition` of 9.

**Cause.** The disks held 5 and 2 joining, and those two were added to the word's 7.

**Fix.** Only the joiners of the word's own answer are kept.

**Test.** `TestAWordCountsTheJoinersOfAnOlderDiskOnce` in `internal/protocol/labeltest`. The finder's script passes on real processes.

**Cost.** It caused bug [402](402-recall-forgets-a-words-joiners.md).
