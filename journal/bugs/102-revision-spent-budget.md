# 102: a revision in force everywhere was gone after all restarted

Status: fixed.

**Found by** a model testing the operator's tools. Three reboots of one router in five spent the others' flash budget on labels. A revision then spread and came into force, and no router wrote it.

**Cause.** Revisions and `--join` were part of `state`, whose writes are rationed, and a write that the budget denied was skipped in silence.

**Fix.** Each has a file of its own, outside the budget: only a signer or an operator can cause such a write. Every router writes a revision within a quarter epoch of hearing it. See [confirmed writes](../confirmed-writes.md).

**Test.** `TestARevisionFromAPeerAndJoinAreKeptOnASpentBudget` in `internal/daemon/durability`. Every disk of `TestEveryWriteAgainstAMishapAtEachSystemCall` has a spent budget too.

**On the way.** Reserving more of the budget for revisions would only have moved the count at which one is lost.

**Cost.** Two writes a router for each revision: when it arrives, and when the mesh has first answered under it. `state` keeps its copy, within its budget, so a revision takes twice the room.
