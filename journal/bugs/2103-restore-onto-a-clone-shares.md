# 2103: a restore onto a clone kept the image's privacy settings

Status: fixed.

**Found by** a model testing the operator's tools, on real processes.

**What happened.** The member's withheld value entered the mesh's mean.

**Cause.** A folder's sound settings were always taken for the later ones.

**Fix.** A restore withholds what either the folder or the backup does; see [what a restore trusts](../what-a-restore-trusts.md).

**Test.** `TestARestoreWithholdsWhatTheBackupOrTheFolderDoes` in `internal/daemon/durability`.

**Cost.** A field that was shared since the backup is withheld again.
