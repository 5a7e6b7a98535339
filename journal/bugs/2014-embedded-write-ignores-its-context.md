# 2014: an embedded write outlasted its deadline, and was then applied

Status: fixed.

**Found by** a model testing the HTTP interface and the Go packages. On a slow disk, a write with a deadline of 0.5 s returned after 5 s and was applied.

**Cause.** A local call ran the handler in the caller's goroutine, and the queue of writes never looked at the context.

**Fix.** A local call returns when its context ends. A write whose context has ended by its turn is dropped. Local and HTTP writes share [one order](../order-of-writes.md).

**Test.** `TestAWriteEndsWithItsContextAndIsThenNeverApplied` in `node`.

**Cost.** A goroutine for each local call.
