# 104: after one failed read, an intact file was replaced

Status: fixed. A router still waits if both copies of its record or keys are unreadable, or its `state` or `join` and it would found a mesh.

**Found by** a model testing the operator's tools, and one testing the disk, each with one `EIO` at a start. The record shrank to the next field set, `--join` was lost, a retired key came back, and the token and the month were replaced.

**Cause.** `Load` had no outcome for "could not be read". Its callers took the zero value, and nothing read again.

**Fix.** `Unread` is an outcome, and the store refuses to write such a file. The node reads again after 10 ms, and then at least every quarter epoch.
Until it has its record, keys, state, revisions, `--join` and the operator's word, it sends and takes no packet, refuses every change, and says why in its status. Without the token it refuses only writes. Without the history it only leaves that file alone.

**Test.** `TestAFileThatCannotBeReadIsNotTakenForAnEmptyOne`, `TestAFailureAtAnyCallOfAStartLosesNothing` and `TestARouterIsCountedWithItsOwnRecordOnceItCanReadIt` in `internal/daemon/durability`.

**On the way.** Exiting would have been simpler, but leaves no status to read, and an init system gives up after a few tries. Going on without `state` and merging it later was dropped: a hub would found a mesh of one meanwhile, and a router would pass for new.

**Cost.** A history that is read late drops the points gathered since the start.

## A file that stays unreadable

That kept the router out for good, though most of those files can be made up for.

**Fix.** After 10 s a [current spare](../a-mark-that-releases-remove.md) stands in for the record or the keys. Without `privacy` the router withholds everything, and without `state`, `revisions`, `join` or `accepted` it goes by its contacts. Those five are never written meanwhile, and the node starts again from one that it can read after all.
Setting the file aside as damaged was simpler, but an error that lasts a minute would then cost an intact file, which is this bug. Merging a late file into a running node needs a rule for each.

**Tests.** `TestARouterGoesOnWithoutAnyOneFileThatStaysUnreadable` runs seven such routers and a hub. `TestARouterWaitsForAnUnreadableFileThatNothingCanMakeUpFor` has the cases in which going on would give a wrong record, a retired key or a second mesh.

**Cost.** The fresh start takes the router out of up to two epochs.
