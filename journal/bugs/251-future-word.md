# 251: a word dated by a fast clock masked others, and later came due

Status: fixed.

**Found by** a model testing the fixes of the label. A lone router with a fast clock got a forced word. Later words did nothing, and when its date came, 3 of 10 said `whole`. The fix of [130](130-word-forgives-later-cut.md) caused it.

**Cause.** The word was handed in at every start for ever, and mixers keep the latest.

**Fix.** A router hands in no word that is ahead of its side's calendar, and drops it once counted, unless the side has the label that it was given under. The file is cleared when the word is dropped, or when the state holds its effect.

**Test.** `TestAWordThatAWrongClockDatedMasksNoOtherAndNeverComesDue` in `internal/protocol/labeltest`. `TestAWordLeavesTheDiskOnlyOnceItHasDoneItsWork` in `internal/daemon/durability` shows the clearing of the file, and [three more](../undoing-the-fixes.md) the single parts. The finder's script passes on real processes.

**Cost.** A second write for each word.
