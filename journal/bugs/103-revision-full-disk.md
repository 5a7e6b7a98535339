# 103: a revision was accepted, and --join taken, with nothing written

Status: fixed.

**Found by** a model testing the operator's tools, and one testing the disk. `revision submit` said "Accepted" on a full disk, or within two hours of a failed write. A disk that was full for the first second lost `--join`.

**Cause.** The node took the revision first and ignored the outcome of the save. After a failure, `state` was not tried again for two hours, even at a polite stop.

**Fix.** A submitted revision is synced before the node sees it, or refused with the disk's error. What nobody waits for (`--join`, a peer's revision, the token) is owed: it is tried again after a second, at doubling waits up to an hour, and at a polite stop.
`state` is retried likewise. A full disk costs it no budget, since nothing was worn; other failures do, and their waits grow thirtyfold.

**Test.** `TestEveryWriteAgainstAMishapAtEachSystemCall` and `TestWhatAFullDiskRefusedIsWrittenOnceItHasRoom` in `internal/daemon/durability`; `TestAFailedWriteIsTriedAgainSoonAndThenRarely` in `internal/saving`.

**Cost.** A router with a full disk takes no revision from an operator. It still takes them from its peers.
