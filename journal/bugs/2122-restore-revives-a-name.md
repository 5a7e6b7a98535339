# 2122: a restore brought back a removed name

Status: fixed.

**Found by** a model testing the fixes of backup and restore, on real processes.

**What happened.** After a new token, a restore published a name that the member had removed. No release had this bug.

**Cause.** The fix of [2103](2103-restore-onto-a-clone-shares.md) told an image's settings from a member's by the token.

**Fix.** A clone writes down that its settings are the image's, until the member's first change.

**Test.** `TestARestoreWithholdsWhatTheBackupOrTheFolderDoes` in `internal/daemon/durability`.

**Cost.** Nothing measurable.
