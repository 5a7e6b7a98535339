# 2281: a router that crashed soon after a polite restart was never missed

Status: fixed.

**Known from** [1724](1724-goodbyes-pass-for-a-late-fall.md), and built by a model that listed the open bugs. One of eight is restarted politely, and crashes within half an epoch, or amid refusals. The seven said `whole`.

**Cause.** Only the router itself could say that it was back, in a pass that gave an answer. Until then its goodbye stood.

**Fix.** A process that has booted from a disk greets its links with its tag. They say that it is back once an epoch could have counted it, unless it has said goodbye again.
A process that no pass has had now says goodbye too, which only cancels its greeting.

| Tried | Outcome |
| --- | --- |
| Links tell of the start at once | On paper: a second polite stop before the next pass has nothing to cancel it with |
| Only a link that hears the second goodbye drops the greeting | On paper: that is one packet to each link, so one loss labels the mesh |
| A link's word ranks with the router's own | The two were not sorted apart, so repeats filled a census, and plain restarts were labeled. Moves are now also sorted by their end |

**Tests.** `TestARouterThatCrashesJustAfterAPoliteRestartIsMissed` and `TestARefusalHidesNoReturnFromAPoliteLeave` in `labeltest`, of which 22 and 6 forms failed before, of 24 and 6.
On real processes the seven said `whole` before and `partition` of 8 after.

**Cost.** About 10 bytes in each beat of a restarted router in a mesh of up to 400, until it is counted, and for as long as its side holds no more than half.

**Left.** A process that crashes before it has a link is not seen at all.

**On the way.** A goodbye is dated only by its id, so at first it also cancelled the greeting of a further process within that id. A link that has heard both now dates the greeting later: `TestOnlyTheLastOfThreeProcessesWithinOneIDDecidesTheLabel`.
