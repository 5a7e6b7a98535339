# 2120: the advice on a damaged backup shared withheld values

Status: fixed.

**Found by** a model testing the fixes of backup and restore, on real processes.

**What happened.** `restore` said to remove a damaged `privacy`. In a backup of `b1624841` nothing then showed that there had been settings. No release had this bug.

**Cause.** The fix of [2001](2001-restore-takes-a-damaged-backup.md) advised just what [2023](2023-tidying-ends-lost-privacy.md) was about.

**Fix.** The advice is to put an empty `NAME.damaged` in the file's place, which says that it is lost. The manifest stays in force for the rest.

**Test.** `TestTheAdviceOnADamagedBackupRestoresTheRestAndTakesNoLossForAChoice` in `internal/daemon/durability`.

**Cost.** Nothing measurable.
