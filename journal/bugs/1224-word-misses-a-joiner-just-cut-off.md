# 1224: a word misses a router that was cut off just before it

Status: open. The label errs toward `partition`, and the numbers are right.

**Found by** a model playing the history of [1221](1221-word-by-the-silent-hides-another.md) under seeds 23000 to 23999: two are wrong, 23543 and 23858. Both were right before the fix of [1085](1085-second-word-labels-a-whole-side.md), when 23 of 900 others were wrong.

**What happens.** A booting side counts 2, with 6 joining. Two routers are cut off, and E/18 later the word is given at one that has no answer and has not missed them. The side says `whole` with 4, and then `partition` of 8 with 7.

**Cause.** The word keeps the joiners of its answer, since they might have been lost after it. A second word never acts, since its router drops it on seeing the `whole` that the first brought about.

**Not tried.** Dropping a word only for a result of a later date than its own.

**Test.** `TestOpenAWordMissesAJoinerThatWasJustCutOff` in `sim`, expected to fail. It reads the labels itself, since the checker convicts that history in only 3 of 20 seeds.
