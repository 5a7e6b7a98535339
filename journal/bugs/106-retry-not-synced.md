# 106: a repeated write was confirmed with nothing synced

Status: fixed.

**Found by** a model testing the operator's tools. It killed a node between the rename and the folder's sync, repeated the change, and copied the ext4 device as a power cut would leave it.

**Cause.** To spare the flash, a write was skipped if the record in memory was the same. After the restart, memory held what the page cache held.

**Fix.** What is confirmed is always written and synced. A start syncs the folder too.

**Test.** Each kill in `TestEveryWriteAgainstAMishapAtEachSystemCall` (`internal/daemon/durability`) is followed by a second try and a power cut.

**On the way.** The first fix compared with the file itself, and then only synced. But a sync that has failed may succeed the next time without writing, and a new process cannot know of that failure.
The sync at the start was added for revisions: a second try is told that the node already holds that number, which an operator will take as success.

**Cost.** A repeated change costs a write, and is refused on a full disk.
