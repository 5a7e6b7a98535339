# Showing that a listed value belongs to a counted router

The seal bounds sums, because a residual is linear. A list is not: a value that has spread stays when its router's lines are cancelled ([2030](bugs/2030-crashed-router-in-exact-extremes.md)).

| Option | Outcome |
| --- | --- |
| Give each item a weight, and bound that like a count | Not built. It is the same theorem, but changes the half, which b1624841 could then not read. One doubtful item would also widen the whole question's bound |
| Raise a flag wherever an item came by a line that was cancelled | Not built. The top items pass through every mixer, so each crash would spoil each list, and a large mesh has one in every pass |
| Hold an item back until its record has a majority | Built second. It passes the aimed faults by itself, but is no proof: a cut can take a family and leave its partner's heir, and a mixer without executors has no majority to wait for |
| The holder sets a bit, which travels with the sketch | Built first, and passes by itself too. It needs no argument about spreading, since a bit that is missing only refuses. Alone, it turned the crash that showed the bug into a refused maximum |

Both were kept: the first makes the answer whole in the usual case, and the second makes it true in all. A bit always travels in a message with its sender's sketch, so whoever has it also has the terms of the balance that holds the record.

The bits name the held items rather than the doubtful ones. The other way round they would cost nothing in a calm pass, but a swap from an older mixer, which has no such field, would clear every doubt.

A smaller form of the test, with 16 routers and 20 moments, passed without either fix. The window is about two hops.
