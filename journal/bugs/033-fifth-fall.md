# 033: a label outlasts its 24 hours after over four falls

Status: open, tried.

**Known from** the project's own records. Two falls are joined, and end with the later.

**Cause.** Each fall ends at its own count and hour, and a memory holds four.

**Tried.** Only by argument. A side can fall at every id, so being exact needs a list of hundreds in every swap, and any fixed length only moves the limit. Ending the joined fall early would say `whole` wrongly.

**Test.** `TestEachOfFiveFallsEndsAfterItsOwnDay` in `internal/protocol/scope` is expected to fail.
