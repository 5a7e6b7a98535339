# 840: a usual count that the side had never had

Status: fixed.

**Known from** one sighting on real processes: the usual count rose from 24 to 25 in mid-outage, after an `accept-losses`. No trace was kept, so it is not known which of these it was.

| Cause | Found by | Fix |
| --- | --- | --- |
| Two sizes were joined under the earlier date, so the later was scaled up and rounded. Once its leavers were back, it faded to a little over 24, which is 25 | A new property test, in 1 of 300 histories | A joined size is never worth more than the largest that it stands for |
| A word without an answer counts every router that may be there, joiners too, and took the place of smaller sizes | `swarm:9000000000654` at `612102d` | A word raises no size |
| Such a word, raised by the joiners of the next answer, passed for a count to fall from | `swarm:9000841000896` | It is not raised for that |
| An estimate that was too high | [803](803-estimate-in-the-memory.md) | There |

It also rises rightly when a polite leaver is back, or when a router that was joining at the word is an epoch old.

**Test.** `TestJoinedSizesAreNoLargerThanEither`, `TestALateWordRaisesNoSize`, `TestAWordByTheSilentMakesNoFallOfItsJoiners` and `TestTheUsualCountIsNoMoreThanTheSideHasHadSinceAWord` in `internal/protocol/scope`.

**On the way.** The property test found nothing until few routers came and went often, with long epochs. Rounding down would end a true label early.

**Cost.** One byte in such a size.
