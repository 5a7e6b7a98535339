# 4101: seats can miss a router as paths fail, and a very slow site answers for itself

Status: open.

**Found by** playing the mixers' histories on seats. 49 of 140 runs with blocked paths were wrong. One or two in 100 still are.

**Causes.**

1. The ring takes a router's silence for absence. One whose paths have just failed has one window to find another. With 10% loss on a route of several hops, or round trips of 300 ms, it sometimes fails: in 2 to 10% of the runs of five histories.
   In a ring of over 256 routers it makes no sweep, so it needs more paths than the promise says.
2. Behind a line that holds every packet for over E/3, a site settles before the first reply can come. Until then its history is that of a cut, packet for packet. The mixers pass at 0.75 E only by being slower, and fail at 2 E.
   The remedy is that every minority waits longer, or a word in the promise. Neither was taken.

**Tried.** See [reach among seats](../reach-among-seats.md).

**Test.** `TestHistoryUnderSeats` has eleven expected failures.
