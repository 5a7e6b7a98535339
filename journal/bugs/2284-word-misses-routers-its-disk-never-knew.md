# 2284: a forced word did not cover lost routers that its router never knew

Status: fixed for sides of up to 255 routers, none of which runs `b1624841`. Elsewhere the label errs toward `partition`, and a second word ends it once an answer shows the loss.

**Known from** the costs of [624](624-old-disks-word-forgives-a-later-cut.md) and [307](307-orphans-word-ignored.md). A router is off while the mesh grows from 4 to 8. After a power cut four boot, and it gets a forced `accept-losses` before the first answer. The four said `partition`.

**Cause.** A router without an answer covered only its silent contacts. It could not tell whether any others were lost, or running and about to be lost.

**Fix.** It first [calls the roll](../roll-before-a-word.md). If that is complete, the word covers all who did not answer.

**Tests.** `TestAWordWithoutAnAnswerCoversTheLostThatItsDiskNeverKnewAndNoOthers` in `labeltest`, and `TestAForcedWordBeforeAnyAnswerCoversLostRoutersThatItsRouterNeverKnew` on real processes. Both failed before.
Beside `b1624841`, a word that would cover some contact is refused, and one that would cover none is taken. `TestAWordCoversLostRoutersThatItsDiskNeverKnewThoughNoPeerTakesPart` is expected to fail.

**Cost.** That of [2288](2288-word-covers-a-contact-that-only-its-router-misses.md).
