# 2742: a word was dropped before it had acted

Status: fixed. The label erred toward `partition`.

**Found by** the model that traced history 2560106 of [2343](2343-a-partition-that-looks-right-is-convicted.md), which had been put down to the checker.

A confirmed word came just too late for a pass. That pass carried an earlier word, and was whole since a router had come. The size that the later word should have ended stayed, and labeled the side when the newcomer left.

**Cause.** A router dropped its word at any later whole answer whose pass had carried some word.

**Fix.** It keeps the word if that was given after the answer's epoch had ended.

**Test.** `TestAWordActsThoughTheNextAnswerIsWholeWithoutIt` in `labeltest` failed before.

**Cost.** Such a word is handed in for one more id.
