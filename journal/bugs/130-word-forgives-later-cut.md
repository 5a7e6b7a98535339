# 130: accept-losses also forgave a later cut

Status: fixed.

**Found by** a model testing the operator's tools. The word was given among 9 of 12. That router and another were then cut off, and said `whole`.

**Cause.** The word was one bit, which started the memory afresh from whatever pass it reached.

**Fix.** It holds the date and count of the router's last answer, and changes only what the side remembers up to that date. The two now say `partition` of 9, and the word reaches the rest at the heal.

**Test.** `TestAWordCoversNoLaterCut` and `TestAnOldWordCoversNoNewLoss` in `internal/protocol/labeltest`. The finder's script passes on real processes.

**On the way.** A date seemed enough to make a word harmless for ever. Bugs [251](251-future-word.md) and [252](252-word-ignored-as-side-doubles.md) showed that it is not.

**Cost.** A word given before an answer shows the loss does not cover it. Nothing tells that loss from a cut a moment after the word. A router with no link and no answer counts itself alone.
