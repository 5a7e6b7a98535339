# 2001: a restore replaced sound data with a damaged backup

Status: fixed.

**Found by** a model testing the operator's tools and one reading users' reports, on real processes.

**What happened.** `restore` of an emptied backup, or of the folder that a killed `backup` leaves, exited with 0. The node then had no record, and a retired key.

**Cause.** Any readable `token` passed for a backup, and that was the first file written. No checksum was looked at.

**What failed.** The first advice on a refused backup caused [2120](2120-advice-shares-withheld.md) and [2123](2123-backup-dead-ends.md).

**Fix.** Both commands check every file. A backup has a `manifest`, written first, and the token comes last. One without a manifest takes no record or keys away. See [what a restore trusts](../what-a-restore-trusts.md).

**Test.** `TestASpoiledBackupIsRestoredWholeOrChangesNothing`, `TestWhatAKilledBackupLeavesIsRefusedUnlessItIsWhole`, `TestADamagedFolderIsNotBackedUpAsIfItWereSound` and `TestAnEarlierReleasesKilledBackupTakesAwayNothingThatIsIrreplaceable` in `internal/daemon/durability`.

**Cost.** A backup of a damaged folder fails until the node has restarted. A killed backup of `b1624841` can be told only by its name and its temporary files, so a renamed one still restores what it has.
