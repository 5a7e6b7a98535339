# 2128: a killed backup passed for one that is named after its time

Status: fixed, but for a limit: a draft that was killed between two files, and was renamed or has one random name in 2,000.

**Found by** a model testing the fixes of backup and restore, on real processes.

**What happened.** A backup of `b1624841` was killed between two files, and its draft's random number began with 17, 18 or 20, as 7% do. It was restored without `privacy`.

**Cause.** The fix of [2123](2123-backup-dead-ends.md) took all such numbers for times.

**Fix.** A number is a time only if it is within a day of the folder's own. Serial numbers under a million and dates such as 20270109 pass too.

**Test.** `TestAnEarlierReleasesKilledBackupTakesAwayNothingThatIsIrreplaceable` in `internal/daemon/durability`.

**Cost.** A whole backup of that release whose name ends in a dot and another long number must be renamed.

**Under any name,** a backup without a manifest is now refused if it has the unfinished copy of a file that it lacks. That is what a kill within a file's write leaves. `TestAKilledBackupIsKnownByItsUnfinishedFileUnderAnyName` shows it.

**The limit.** `b1624841` writes `privacy` last. A draft that was killed just before has the same files as a whole backup of a router that withholds nothing. Withholding everything after both would take the values of most restored routers out of the answers. `TestOpenARenamedDraftOfAnEarlierReleaseSharesNothingWithheld` is expected to fail.
