# 1365: the checker allowed neither label just after a word

Status: fixed in the checker. It has not had an independent reading.

**Found by** a model playing [dense histories of words](../words-by-counts.md), in 7 of the 17 wrong runs.

**What happened.** The word is given amid refusals. The next answer says `whole` with 5, and the one after it `partition` with 4, since a router has crashed. The checker convicted that.

**Cause.** What binds a side had the size from which the word starts the recent most. What allows a label had only served answers, and none was an epoch old. For a word early in its id, `whole` was convicted too.

**Fix.** After a word amid refusals, the first answer's count may be taken as an id older. So the checker now allows `partition` one id sooner, only after such a word, and only below a count that the side has served.

**Test.** `TestALossJustAfterAWordAmidRefusalsHasARightLabel` in `check`. It also convicts `whole`, a label without a loss, and a usual count that has the forgiven.
