# 2053: a clone or a restored router founded the mesh again

Status: fixed.

**Found by** a model testing the operator's tools and one reading users' reports, on real processes.

**What happened.** A clone of a founder whose first start failed said `1 whole`. So did a hub that was restored from a backup made just after `found`.

**Cause.** The token, which ends a folder's being an image, was written before the founding was shed. A restore copied `join` as it was.

**Fix.** All that a clone sheds reaches the disk before any other write; see [twins and stated facts](../twins-and-facts.md). A restore drops the founding.

**Test.** `TestAnImageKeepsWhatIsWithheldButNotTheNameOrTheFounding` and `TestARestoreFoundsNoMeshAgain` in `internal/daemon/durability`.

**Cost.** A founder that is restored before its mesh's first answer needs `found` again.
