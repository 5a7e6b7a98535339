# 1362: a joiner's goodbye hid another's crash for one id

Status: fixed.

**Found by** a model playing [dense histories of words](../words-by-counts.md).

**What happened.** One of five crashed. A joiner handed in, and then said goodbye. A second joiner made up the total, and the four said `whole`.

**Cause.** Whether a leaver's last record got in was told from the count alone. That was one short, so the goodbye was taken to explain it.

**Fix.** If the census has that process's start, its record got in.

**Test.** `TestAJoinersGoodbyeAfterItsHandInHidesNoCrash` in `scope`.
