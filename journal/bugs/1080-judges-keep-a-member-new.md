# 1080: both judges kept a router new after a side of half had counted it

Status: fixed, in the product and in both judges.

**Found by** a model tracing `swarm:9000000510128` of [990](990-wrong-in-ten-thousand-scenarios.md). [250](250-replaced-under-a-fall.md) had foretold it.

**What happened.** Seven fell to four. One came back, two joined and three left, and the side counted four again, which is half. One of those restarted, so for two ids it counted three. That one and one of the lost came back, and five said `whole`.

**Cause.** The judges dated newness by the first fall, so after the two ids under half they took the two joiners off again. Without that restart they accept the same five as `whole`.

| Option | Result |
| --- | --- |
| The product keeps them new while a fall stands | That was bug 250: a complete mesh says `partition` until an operator comes |
| The judges take a router for the side's own once an answer of half or more could count it | Taken. They already did so for a slow fall to under half |

The promise lets a side of half or more say either label once new routers have made up its number, and binds a smaller one. It did not say when a router stops being new. Release `b1624841` added a sentence that did, which was a reading and not a repair. The promise now calls every router new that no answer from before the fall had.

**At first this was too loose.** The judges went by the date of a disk, and so also excused a router that was born in time for such an answer, but was down or cut off. A fall now keeps the set of routers that those answers may have covered. By that rule too, none of 492 scenarios from seeds 9000004200000 and 9000004201000 was wrong.

## The fix

A router stays new for as long as the fall that it joined under. That alone is [250](250-replaced-under-a-fall.md) again, so a minority also ends when every router that it fell from is counted or has left politely: the lost are then back.

| Option | Outcome |
| --- | --- |
| Each polite leave passes its place to a joiner | Not built. New routers would make up the half while the lost are still away, which `TestPoliteReplacementsUnderAFallMakeUpNoLaterHalf` forbids |
| Count the returns of old routers | Not built. No count tells one of the first fall from one that was lost later |

Both judges now go by the promise's words: new routers make up no half while the lost are away. The table's case that allowed `whole` now convicts it.

**Tests.** `TestRoutersThatJoinedUnderAFallMakeUpNoLaterHalf` in `labeltest`, whose three forms failed before. `memberCases` in `internal/lab/cases`, of which both former judges fail two.

**Cost.** [2741](2741-replaced-by-crashes-under-a-fall.md). And while a fall stands, each exchange carries four bytes for its joiners.
