# 2300: going back to an earlier release sets aside the contacts and the history

Status: open, as a trade-off: no code is kept for the earlier program.

**Found by** a model that listed what the project's own records admit, in [the entry on logs](../flash-log.md).

Release `612102d` and earlier cannot read `state` and `history` as logs. They set both aside, so the router loses its contacts, its side's size and its month of history. They ignore `privacy` too.

No change to this program can teach an earlier one. The way back is to restore a backup that the earlier release made.

Keeping withheld values out of `record`, and writing the logs whole, would serve only that program: the first would lose those values under `b1624841`, and the second undo [the logs](../flash-log.md).

**Test.** `TestOpenAFolderMeansTheSameTo612102d` in `internal/daemon/durability` is expected to fail. It looks at the files, and does not run the old program.
