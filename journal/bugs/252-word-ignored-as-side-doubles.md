# 252: a word was ignored if its side doubled first

Status: fixed.

**Found by** a model testing the fixes of the label. Seven replacements were first counted as the word came, and 10 of 10 stayed labeled. The fix of [130](130-word-forgives-later-cut.md) caused it.

**Cause.** A word from under half of a side's count was taken for another side's.

**Fix.** A word also names its label's `since`, and always speaks for that label.

**Test.** `TestAWordActsThoughItsSideHasDoubledSince` in `internal/protocol/labeltest`. The finder's script passes on real processes.

**Cost.** A few bytes while a word is pending.
