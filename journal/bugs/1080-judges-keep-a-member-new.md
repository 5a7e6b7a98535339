# 1080: both judges kept a router new after a side of half had counted it

Status: open in the product, which counts such a router toward a minority's half. Both judges allow that.

**Found by** a model tracing `swarm:9000000510128` of [990](990-wrong-in-ten-thousand-scenarios.md). [250](250-replaced-under-a-fall.md) had foretold it.

**What happened.** Seven fell to four. One came back, two joined and three left, and the side counted four again, which is half. One of those restarted, so for two ids it counted three. That one and one of the lost came back, and five said `whole`.

**Cause.** The judges dated newness by the first fall, so after the two ids under half they took the two joiners off again. Without that restart they accept the same five as `whole`.

| Option | Result |
| --- | --- |
| The product keeps them new while a fall stands | That was bug 250: a complete mesh says `partition` until an operator comes |
| The judges take a router for the side's own once an answer of half or more could count it | Taken. They already did so for a slow fall to under half |

The promise lets a side of half or more say either label once new routers have made up its number, and binds a smaller one. It did not say when a router stops being new. Release `b1624841` added a sentence that did, which was a reading and not a repair. The promise now calls every router new that no answer from before the fall had.

**Why it is not mended.** A rule that keeps such routers new is [250](250-replaced-under-a-fall.md) again, and `TestRoutersReplacedUnderAFallAreNotNewToALaterMinority` wants `whole` of that complete mesh. Letting each polite leave pass its place to a joiner might serve both, and was not built.
`TestRoutersThatJoinedUnderAFallMakeUpNoLaterHalf` in `labeltest` is expected to fail.

**At first this was too loose.** The judges went by the date of a disk, and so also excused a router that was born in time for such an answer, but was down or cut off. A fall now keeps the set of routers that those answers may have covered. By that rule too, none of 492 scenarios from seeds 9000004200000 and 9000004201000 was wrong.

**Test.** The three cases "70 of 100 take in 20" in `internal/lab/cases`, which both judges grade. The two that never counted the 20 are convicted. One of them had passed both judges.
