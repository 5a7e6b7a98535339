# 1366: another side's word acted on a side that had refused since

Status: fixed.

**Found by** a model playing [dense histories of words](../words-by-counts.md), in 3 of the 17 wrong runs.

**What happened.** As a cut healed, the word was given about one side's answer. It reached the other side's last pass of its own. In one run two routers of seven said `whole`, and in two the usual count was the other side's.

**Cause.** Any word that was later than a side's memory took that memory's place.

**Fix.** A running side would remember an answer of its own, so a word about a later one waits until the side has answered again. A lone router's word acts as before, since it may be about no answer.

**Test.** `TestAWordAboutAnAnswerThatARunningSideNeverGaveEndsNoLabelOfItsNextAnswer` in `scope`.
