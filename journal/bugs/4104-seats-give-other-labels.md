# 4104: seats give false labels that the mixers do not

Status: open for the histories below. [The label at every step](../label-at-every-step.md#the-mixers-histories-on-seats) has those that are mended.

**Found by** playing the label's histories on seats: `go test ./internal/protocol/labeltest -run . -engine seats`.

| A side says `whole` | Cause | Expected failures |
| --- | --- | --- |
| A router left politely, came back and crashed | No pass that answered had its new process, so its leave stays taken off. The refusals of a rolling restart can hide it for an epoch | `TestARouterThatCrashesJustAfterAPoliteRestartIsMissed`, `TestARefusalHidesNoReturnFromAPoliteLeave`, and seed 2 of `TestARollingRestartHidesNoCrash`, which only `-seeds 3` plays |
| Copies of a disk of `b1624841` make up a minority's half | Such a disk has no mark, and counts by its tag only if it has missed the mesh's growth. Copies that come amid an epoch of refusals make no minority at all | One form of `TestCopiesOfAnEarlierReleasesDiskMakeUpNoHalfOnceTheMeshHasChangedItsSize`, and `TestCopiesOfAnEarlierReleasesDiskThatComeAmidLongRefusalsMakeUpNoHalf` |
| A lone router is given the word, and then one more is cut off with it | Not traced. The other had just been counted among 10, and both go on to say `whole 2`, in 6 of 12 runs | One seed of `TestALoneAnswersWordCoversNoCutThatComesBeforeItsLineIsBack` |

Copies also count once a minority has 64 distinct routers of its own.

Seats have bugs 368, 620, 1210 and 2741 in more histories than the mixers, each toward `partition`. Those call `openOn(seats, ...)`.
