# 313: a clone carried its original's `accept-losses` to another side

Status: fixed.

**Found by** a model testing the operator's tools. A router of the larger side was imaged by the guide after the word. Its clone made the smaller side say `whole`.

**Cause.** A clone shed the original's counts, but the word has a file of its own.

**Fix.** It sheds that too, before it makes a token.

**Test.** `TestACloneDoesNotBringItsOriginalsWord` in `internal/daemon`.

**Cost.** Nothing measurable.
