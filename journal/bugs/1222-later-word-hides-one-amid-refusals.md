# 1222: amid refusals, a word by the silent hid one about an answer

Status: fixed for up to four words in a pass. Open: the earliest of five waits. The label errs toward `partition`.

**Found by** a model reading the fix of [1221](1221-word-by-the-silent-hides-another.md). No scenario has shown it.

**What happened.** A side refuses an id. Meanwhile one word is given at a router that still has the answer before, and another at a router that has none. The second is dated later, and was the only one that a pass took, though it may cover fewer routers.

**Cause.** Only the side's memory shows which word covers the most, so no ranking of words can be right.

**Fix.** A pass carries up to four words, and `scope.Next` goes by the one that leaves the least of a label. The others are an added field, which costs no byte while there is one word.

**Tried.** A patch that carried one word by the silent and one about an answer. It changed the bytes of every candidate, and took a lone router's word for one about an answer.

**Limit.** With five different words in one pass, the earliest waits. `TestAWordAboutAnAnswerActsAmongFourLaterOnes` in `scope` is expected to fail. After a [roll call](../roll-before-a-word.md) the later ones cover as much, unless routers have come back.

**Tried for that.** [A patch](../patches/words-take-turns.patch) has each epoch draw its own three beside the foremost, so that every word gets into some pass. It failed: once a later word has acted, the side's sizes bear that word's date, and the earlier one no longer reaches them. It helped only where the first draw was lucky.

**Tests.** `TestAWordByTheSilentHidesNoEarlierOneAmidRefusals` and `TestAWordActsAmongLaterOnesThatCoverLessWhateverTheirOrder` in `scope`.
