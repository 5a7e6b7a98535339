# 401: a side that went on from a later disk forgot its own size

Status: fixed.

**Found by** a model running the label's swarm, in 1 of about 1,600 scenarios. After a power cut three routers answered, with three joining. One restarted, and 5 of 6 said `whole` for an id.

**Cause.** The joiners' disks held a later count of 5. By the fix of bug 133 that took the place of all that the side knew.

**Fix.** The recalled size is raised to the side's own count plus joining.

**Test.** `TestARecalledDiskDoesNotMakeASideForgetItsOwnSize` in `internal/protocol/scope`.

**Cost.** None.
