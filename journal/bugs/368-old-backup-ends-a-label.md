# 368: restoring a backup from before the upgrade ended a true label

Status: fixed. Open: the polite leaves of distant routers that share a tag can count as losses.

**Found by** a model testing the operator's tools, with random upgrades of real processes. Two of ten routers were cut off. Two others were stopped, restored from backups that `3d43e06` had written, and started. The eight then said `whole`.

**Cause.** Such a folder has no tag, so each restore drew a new one. The goodbye under the former tag was never taken back.

**Fix.** The tag of such a folder is 20 bits of a hash of its token.

**Test.** `TestEachRestoreOfAReleasesFolderIsTheSameRouter` in `daemon`. The script keeps `partition of 10`.

**On the way.** New folders still draw their tags: an image that wrongly kept its token would give a whole fleet one tag. A router that is wiped, or restored to before its first count, is a new one.

**Cost.** Old folders that share a token now share a tag, so their polite leaves can count as losses.
Since [135](135-clones-make-up-minority.md#copies-that-keep-their-token), one of two takes another tag if a link hears both start. For the rest, `TestPoliteStopsOfDistantRoutersWithOneTagKeepTheMeshWhole` in `labeltest` is expected to fail.
