# 2147: a mesh file's `min_group` comes back at the upgrade

Status: open. It hides more than was signed, and gives no wrong figure.

**Found by** a model trying to break the fix of [2142](2142-upgrade-undoes-min-group.md). The files say 5. Under b1624841 one revision removed that, and a second changed something else. Upgraded routers hide groups of under 5 again.

**Cause.** That second text says nothing of `min_group`, and neither does one of 612102d, for which the file's value is meant ([2102](2102-min-group-under-a-revision.md)). A router has forgotten the first revision by then.

**Why it stays.** The two cases are the same text under the same file, so no rule can serve both. Undoing 2102 would publish groups that the operator has asked to hide, which is worse.

**Looked at again.** A lineage shows that a revision is of `b1624841`, since 612102d wrote none. But revision 1 may as well have been of 612102d, and revision 2 a copy of it that never asked for a removal. The two differ only in a digest of a text that is gone.

**The way out.** Sign a revision with `min_group = 3` and `--remove min_group`.

**Test.** `TestOpenARemovalOfMinGroupOutlastsALaterRevisionOfTheLastRelease` in `mesh` is expected to fail.
