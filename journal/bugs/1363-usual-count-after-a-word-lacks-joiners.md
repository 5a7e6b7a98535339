# 1363: just after a word, the usual count lacked the joiners

Status: fixed.

**Found by** a model playing [dense histories of words](../words-by-counts.md).

**What happened.** The word was given about an answer of 3, with 2 joining. The next counted 2, and said `partition` of 3 where 5 had been there.

**Cause.** The word's count binds at once, and its joiners an id later. The fix of [1085](1085-second-word-labels-a-whole-side.md) had met this, and went by the silent contacts if the count had dropped. That was wrong in turn: one crash among 50, with 30 joining, then made a shortfall from 80.

**Fix.** That exception is gone. The answer's count decides the label, and a label's usual count has the joiners too.

**Tests.** `TestASideThatDropsAfterAWordAboutAnAnswerIsShortOfItsJoinersToo` and `TestADropThatIsNoShortfallLabelsNoSideAfterAWordByTheSilent` in `scope`.
