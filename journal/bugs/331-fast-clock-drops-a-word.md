# 331: a fast clock made a router drop its word

Status: fixed.

**Found by** a model testing the fix of bug 307. The first router up was 120 s fast and confirmed the word. The six stayed `partition`.

**Cause.** That fix dated a word without an answer by the router's clock, and a word from ahead is dropped.

**Fix.** On its disk, a router without links dates it one id after its last answer. See also [339](339-word-lost-to-a-later-disk.md) and [620](620-lone-word-undone.md).

**Test.** `TestAWordWithoutAnAnswerActsThoughItsRoutersClockIsFast` in `internal/protocol/labeltest`. The finder's script passes on real processes.

**Cost.** None.
