# 2300: going back to an earlier release sets aside the contacts and the history

Status: a limit of going back, since no code is kept for the earlier program.

**Found by** a model that listed what the project's own records admit, in [the entry on logs](../flash-log.md).

Release `612102d` and earlier cannot read `state` and `history` as logs. They set both aside, so the router loses its contacts, its side's size and its month of history. They ignore `privacy` too.

No change to this program can teach an earlier one.

**The way back.** The changelog first said to restore a backup of the earlier release, which would bring back retired keys and withheld values. It now lists four steps.
Four real routers were upgraded, took a revision, a new key, a new value and a withheld one, and went back by those steps. Under `612102d` and `3d43e06` they were `4 whole`, with the new key, the new value and not the withheld one. `3d43e06` lost the revision with its `state`, which the changelog had not said, and took it when it was submitted again. A second upgrade found the privacy settings as they were.

Keeping withheld values out of `record`, and writing the logs whole, would serve only that program: the first would lose those values under `b1624841`, and the second undo [the logs](../flash-log.md).

**Test.** `TestOpenAFolderMeansTheSameTo612102d` in `internal/daemon/durability` is expected to fail. It looks at the files, and does not run the old program.
