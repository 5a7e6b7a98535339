# 2105: a clone on a full disk kept its original's name

Status: fixed.

**Found by** a model testing the operator's tools, on real processes.

**What happened.** It ran with that name, and its next privacy change saved it.

**Cause.** The name was shed only on the disk, which was then read again.

**Fix.** It is shed in memory, and on the disk before any other write.

**Test.** `TestAnImageKeepsWhatIsWithheldButNotTheNameOrTheFounding` in `internal/daemon/durability`.

**Cost.** Nothing measurable.
