# 2123: refusals of backup and restore had no way on

Status: fixed.

**Found by** a model testing the fixes of backup and restore, on real processes.

**What happened.** A backup with a damaged token could not be restored, a damaged `record.offered` failed every backup, and a backup of `b1624841` that was named after a Unix time passed for a killed one. No release had these.

**Cause.** The fix of [2001](2001-restore-takes-a-damaged-backup.md) refused more than it gave a cure for.

**Fix.** A token may be noted as lost like any file, a start sets a damaged offer aside, and a number that is the backup's own time does not count against it.

**Test.** `TestTheAdviceOnADamagedBackupRestoresTheRestAndTakesNoLossForAChoice` and `TestARestartLetsAFolderWithAnyOneDamagedFileBeBackedUp` in `internal/daemon/durability`.

**Cost.** Such a backup must still be renamed if a copy has lost its time. My first rule for the number caused [2128](2128-killed-backup-passes-for-dated.md).
