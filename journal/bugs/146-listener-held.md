# 146: slow bodies or a hung disk kept readers off the listener

Status: fixed.

**Found by** a model testing the guards and one testing the disk. 256 clients that sent ten bytes a second made a prompt reader wait 5 s for every 64 of them. With `fsync` hung, 64 writes shut out all readers until the disk came back.

**Cause.** The gate drops the client that has kept the server waiting longest, and each byte of a body restarted that wait. A handler at work was never dropped, however many were stuck.

**Fix.** The wait restarts only with each 8 KiB, as it already did for replies. At most 16 writes are with the node at once. Others queue for up to 5 s, may be dropped for a newcomer meanwhile, and are then refused with nothing changed.

**Test.** `TestTrickledBodiesMakeRoom` and `TestWritesToAHungDiskKeepNoReaderOut` in `internal/api`.

**On the way.** Refusing the 17th write at once was simpler, and would have failed a burst of writes on healthy flash. A plain `select` on the turn and the request's context would have dropped, at random, writes of clients that close their sending half.

**Cost.** With over 64 connections, a write that has queued for 250 ms may lose its connection.
