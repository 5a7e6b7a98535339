# 104: after one failed read, an intact file was replaced

Status: fixed. What is left: one unreadable file keeps the router out of the mesh until someone mends or removes it.

**Found by** a model testing the operator's tools, and one testing the disk, each with one `EIO` at a start. The record shrank to the next field set, `--join` was lost, a retired key came back, and the token and the month were replaced.

**Cause.** `Load` had no outcome for "could not be read". Its callers took the zero value, and nothing read again.

**Fix.** `Unread` is an outcome, and the store refuses to write such a file. The node reads again after 10 ms, and then at least every quarter epoch.
Until it has its record, keys, state, revisions, `--join` and the operator's word, it sends and takes no packet, refuses every change, and says why in its status. Without the token it refuses only writes. Without the history it only leaves that file alone.

**Test.** `TestAFileThatCannotBeReadIsNotTakenForAnEmptyOne`, `TestAFailureAtAnyCallOfAStartLosesNothing` and `TestARouterIsCountedWithItsOwnRecordOnceItCanReadIt` in `internal/daemon/durability`.

**On the way.** Exiting would have been simpler, but leaves no status to read, and an init system gives up after a few tries. Going on without `state` and merging it later was dropped: a hub would found a mesh of one meanwhile, and a router would pass for new.

**Cost.** A router with one of those files unreadable for good stays out of the mesh until someone removes the file. Before, it went on without it. A history that is read late drops the points gathered since the start.
