# 191: a restore kept the files that the backup lacked

Status: fixed.

**Found by** a model following the new guide. Routers that were restored in place to before a key change kept the new key, one with an empty folder had the old, and the mesh split.

**Cause.** The command only copied, for fear of emptying a folder for a mistyped backup.

**Fix.** It checks the backup, and removes the files that the backup lacks. Emptying the folder first was [bug 267](267-restore-empties-folder.md). The guide also says to repeat a backup whose `cp` met a write, as 2 of 80 did under constant writes.

**Test.** `TestARestoreBringsBackJustWhatTheBackupHeld` in `internal/daemon/durability` runs the guide's own lines.

**Cost.** Nothing.
