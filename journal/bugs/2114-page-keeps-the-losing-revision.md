# 2114: an open page kept a revision that had lost a conflict

Status: fixed.

**Found by** a model testing the clients, in a browser. After a heal, the page labeled each new answer with the loser's unit until it was reloaded.

**Cause.** It remembered the questions by the revision's number, which the winner shares.

**Fix.** It asks for them with each answer.

**Test.** `TestPageTakesTheUnitsOfARevisionThatHasWonAConflict` in `api`.

**Cost.** One more request for each answer.
