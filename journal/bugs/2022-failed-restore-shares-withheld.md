# 2022: an interrupted restore shared withheld values

Status: fixed.

**Found by** a model testing the operator's tools, on real processes.

**What happened.** A restore to a new disk stopped between `record` and `privacy`. The service started on that, and handed in a withheld value.

**Cause.** Nothing marked the folder as half restored.

**Fix.** The file `restoring` is synced before all others and removed after them, and the node does not start beside it. An error takes back what was written. See [what a restore trusts](../what-a-restore-trusts.md).

**Test.** `TestARestoreThatStopsHalfWayStopsTheNodeUntilItIsRepeated` and `TestEveryOperationAgainstEveryInterruptionAtEachSystemCall` in `internal/daemon/durability`.

**Cost.** A restore needs room for both versions of every file. After a kill or a power cut the router is out until it is repeated.
