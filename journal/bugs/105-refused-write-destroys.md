# 105: a failed read and then a refused write emptied the record

Status: fixed.

**Found by** a model testing the disk. The write got its 500, yet the confirmed record was `{}` once the disk was sound, with a clean status. A key step did the same to the keys.

**Cause.** A write first moved the unread file aside. When it failed, the retry saved what the node had in memory, which was nothing.

**Fix.** A file that was not read is never written ([104](104-failed-read.md)), and a write moves nothing aside. What is retried after a refusal is the content that the file had, not the node's memory.

**Test.** `TestAFileThatCannotBeReadIsNotTakenForAnEmptyOne` and `TestEveryWriteAgainstAMishapAtEachSystemCall` in `internal/daemon/durability`.

**Cost.** Each write reads the old file first.
