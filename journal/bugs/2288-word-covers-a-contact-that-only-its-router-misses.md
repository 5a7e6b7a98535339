# 2288: a forced word covers contacts that only its router cannot reach

Status: open.

**Found by** the model that fixed [2286](2286-word-covers-a-silent-contact-that-has-booted.md), which built it. It was not shown on real processes.
Four of eight cannot reach one router, and the side has no answer. That router gets a forced `accept-losses`, and the four are lost before the next answer. The rest say `whole`.

**Cause.** Without an answer, a router takes its silent contacts for the missing. A pass goes by the word that leaves the least of a label, and no other router can contradict it.

| Tried | Outcome |
| --- | --- |
| Any router without an answer passes on tags, as after a boot, and a word covers none that was heard of | It mends this: see [the patch](../patches/tags-amid-refusals.patch). But the tags never get fewer, so a word then misses routers that were lost since the last answer expired, and `TestAWordAfterAPowerCutCoversRoutersThatBootedAndAreGoneAgain` fails. It also lengthens the beats of every small mesh that refuses, which was not measured. Tags that age might mend both |
| The word starts a roll call, and is confirmed only after that | Not built. The command would take some slots, and earlier releases would not reply |

**Test.** `TestAWordAmidRefusalsCoversNoSilentContactThatOthersHear` in `labeltest` is expected to fail.
