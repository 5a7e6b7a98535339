# 1361: a stale word labeled a whole side

Status: fixed.

**Found by** a model playing [dense histories of words](../words-by-counts.md).

**What happened.** Routers had left politely, and the eight that remained said `whole`. A word from behind a cut then reached them, and they said `partition` of 9.

**Cause.** The word's size took the place of the older ones, and the leaves before its date did not come off it.

**Fix.** Going by no word is one of the [choices of a pass](1222-later-word-hides-one-amid-refusals.md). So no word adds to the label of the answer that takes it.

**Test.** `TestAStaleWordLabelsNoWholeSide` in `scope`.
