# 1080: both judges kept a router new after a side of half had counted it

Status: closed in the judges. The product counts such a router toward a minority's half, as the promise says.

**Found by** a model tracing `swarm:9000000510128` of [990](990-wrong-in-ten-thousand-scenarios.md). [250](250-replaced-under-a-fall.md) had foretold it.

**What happened.** Seven fell to four. One came back, two joined and three left, and the side counted four again, which is half. One of those restarted, so for two ids it counted three. That one and one of the lost came back, and five said `whole`.

**Cause.** The judges dated newness by the first fall, so after the two ids under half they took the two joiners off again. Without that restart they accept the same five as `whole`.

| Option | Result |
| --- | --- |
| The product keeps them new while a fall stands | That was bug 250: a complete mesh says `partition` until an operator comes |
| The judges take a router for the side's own once an answer of half or more could count it | Taken. They already did so for a slow fall to under half |

The promise lets a side of half or more say either label once new routers have made up its number, and binds a smaller one. It did not say when a router stops being new. Release `b1624841` added a sentence that did, which was a reading and not a repair. Taking it out again left "new" undefined, and took back a `whole` that the release had promised, so it stands.

**Why that reading.** A side of half may already say `whole` once such routers have made up its number. Take 100 that fall to 50 and take in 20. In one history 20 of the old then go. In another 45 go, and 25 of those are back an epoch later. The same 50 routers are left, of which 30 are old. The first side holds half by every reading, and under the stricter one the second would wait for an operator for good.
So the stricter reading keeps no side from saying `whole` that could not have said it anyway, and it brings back 250.

**At first this was too loose.** The judges went by the date of a disk, and so also excused a router that was born in time for such an answer, but was down or cut off. A fall now keeps the set of routers that those answers may have covered. By that rule too, none of 492 scenarios from seeds 9000004200000 and 9000004201000 was wrong.

**Test.** The three cases "70 of 100 take in 20" in `internal/lab/cases`, which both judges grade. The two that never counted the 20 are convicted. One of them had passed both judges.
