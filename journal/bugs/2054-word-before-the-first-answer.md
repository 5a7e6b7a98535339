# 2054: accept-losses before a mesh's first answer was confirmed, and did nothing

Status: fixed.

**Found by** a model testing the counts on real processes. After `found --expect 40` and a forced `accept-losses`, four routers said `partition` of 40 for good.

**Cause.** The word was made from the router's memory. With none its count was 0, which stands for no word.

**Fix.** Such a word lowers the expected size to the routers that have been [heard of](../counting-before-the-first-count.md), and grows with those that are heard of before the first answer.
A router that is in no mesh refuses the command with 409, even if it is forced.

**The same mistake** was in a word without a current answer, after the first one: it took only silent contacts off the expected size, and routers that never came are nobody's contacts.

**The first fix left two faults** (2146), which a model testing it found on real processes. The routers heard of never get fewer, so the word did not cover those that had come and died. Silent contacts now come off.
And a restarted process heard of the same routers again and added them to the word, for a usual count of 19 in a mesh of 10. A resumed word no longer grows. `TestAWordBeforeTheFirstAnswerCoversRoutersThatCameAndAreGone` has both.

**Rejected on paper.** Refusing every word before the first answer. The guide offers it there.

**Tests.** `TestAWordBeforeTheFirstAnswerEndsTheWaitForTheExpected`, `TestAWordBeforeTheFirstAnswerCoversNoRouterThatHasComeByThen` and `TestAWordWithoutAnAnswerEndsTheWaitForTheExpected` in `labeltest`. `TestARouterInNoMeshAcceptsNoLosses` is in `daemon`. The finder's script passes on real processes.

**Cost.** None. If the word's router restarts before the first answer, the word is again for those that it had heard of when it was given.
