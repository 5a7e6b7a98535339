# 3403: a draft from a router of the last release let a loser vanish

Status: fixed. A confirmed revision was lost, and no conflict was shown.

**Found by** a model keeping a record of clients' requests. A cut-off side confirmed a revision 1. On the other side, this release's commands drafted revisions 1 and 2 at a router of `b1624841`. After the heal no router listed the loser.

**Cause.** For such a router the command works out the lineage itself, in a second copy of the logic. That copy told of the units, but named neither the parent nor the losers.

**Fix.** `LineageAfter` now starts from `Lineage`.

**Test.** `TestADraftFromANodeOfAnEarlierReleaseNamesItsParentAndTheLosers` in `mesh`. On real processes the loser was gone in three runs of three, and is now listed.

**Cost.** Eleven bytes in such a revision, and twelve for each loser.
