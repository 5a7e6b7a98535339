# 061: a refused change took effect at a restart

Status: a stated limit.

**Found by** a model checking the platform, with `EIO` at the folder's sync. The guide only warned of it.

**Cause.** That sync comes after the rename, so the new file was in place when the write was refused.

**Fix.** The old file gets a second name before the rename. If the sync fails it is renamed back, which takes no room and no data, and the folder is synced again. The old content is then owed until a write of it succeeds.

**What cannot be fixed.** Some one call makes a change last. If that call fails and the disk takes nothing more, no program can know or settle which version it holds; a commit record would only move that call. The 500 then says so.
The running node keeps the old value, and writes it back when the disk recovers.
`TestAWriteRefusedByADiskThatDiesIsGoneAfterARestart` shows it, and was expected to fail.

**Test.** `TestEveryWriteAgainstAMishapAtEachSystemCall` and `TestARefusedWriteIsTakenBackThoughNoSyncWorks` in `internal/daemon/durability`.

**On the way.** Writing the old content anew needs a sync of its own, on a disk that has just failed one. It is kept as the later retry, and is all that FAT gets.

**Cost.** A link and an unlink for each write.

**Since then** such a write is no longer called refused: [its outcome is unknown](../one-source-of-truth.md#an-unknown-outcome), with a status of its own in HTTP, the client and the command. The test is `TestAWriteThatADyingDiskLeavesOpenHasAStatusOfItsOwn`.

`TestOpenAWriteThatFailsAsTheDiskDiesIsGoneAfterARestart` is the expected failure for the limit.
