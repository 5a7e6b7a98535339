# 1224: a word missed a router that was cut off just before it

Status: fixed. The label erred toward `partition`, and the numbers were right.

**Found by** a model playing the history of [1221](1221-word-by-the-silent-hides-another.md) under seeds 23000 to 23999: two were wrong, 23543 and 23858. Both were right before the fix of [1085](1085-second-word-labels-a-whole-side.md), when 23 of 900 others were wrong.

**What happened.** A booting side counts 2, with 6 joining. Two routers are cut off, and E/18 later the word is given at one that has no answer and has not missed them. It is given again while the next pass is under way. The side said `whole` with 4, and then `partition` of 8 with 7.

**Cause.** The first word cannot cover them, since nothing tells it from a word just before the cut. The second failed twice over. Its router dropped it on seeing the `whole` that the first brought about. And only one of the two was a silent contact of that router, so it stood for 8.

**Fix.** A word is dropped only for a result of a later date than its own. And where the side has the answer of the word's date, a word by the silent covers all whom that missed.
Under seeds 33000 to 33059 that history was wrong 17 times before, and never with this fix and that of 1222.

**Wrong guess.** Keeping the word was thought to be enough. By itself it left the test failing.

**Tests.** `TestASecondWordCoversAJoinerThatTheFirstMissed` in `sim`, and `TestAWordByTheSilentCoversAllThatTheAnswerOfItsDateMissed` in `scope`.
