# 2284: a forced word does not cover lost routers that its router never knew

Status: open. The label errs toward `partition`, and a second word ends it once an answer shows the loss.

**Known from** the costs of [624](624-old-disks-word-forgives-a-later-cut.md) and [307](307-orphans-word-ignored.md). A router is off while the mesh grows from 4 to 8. After a power cut four boot, and it gets a forced `accept-losses` before the first answer. The four say `partition`.

**Cause.** A router without an answer covers only its silent contacts. It cannot tell whether any others are lost, or running and about to be lost.

| Tried | Outcome |
| --- | --- |
| Cover all but the routers that have been [heard of since the boot](../counting-before-the-first-count.md) | It mends this. But routers that have an answer pass on no tags, and neither does `b1624841`. A word just after one reboot then covered two routers that were cut off later, in `TestAWordJustAfterARebootCoversNoLaterCut` |
| Each router reports when it last lost a link, and the word covers all if none has since | Not built. A loss shows only some slots later, and earlier releases would report none |

**Test.** `TestAWordWithoutAnAnswerCoversLostRoutersThatItsDiskNeverKnew` in `labeltest` is expected to fail.
The costs of 626 and 1222, a side that has doubled and fallen since the word and a fifth word in one pass, were not tried.
