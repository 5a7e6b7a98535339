# 032: a disk says partition for hours after a heal

Status: fixed.

**Known from** the project's own records. A flapping cut spends the writes.

**Cause.** The last write is kept for a new label, on purpose.

**Fix.** None was needed. No answer is served from a disk, and the first count after a restart ends the label. It could do harm only by making members new, which [131](131-replacements-stay-new.md) ended.

**Test.** `TestADiskThatMissedAHealLabelsNothing` in `internal/protocol/labeltest`. It passes at 3d43e06 too.
