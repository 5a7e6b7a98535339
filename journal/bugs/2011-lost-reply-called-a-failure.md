# 2011: a write that lasted was reported as failed

Status: fixed.

**Found by** a model checking earlier reports. A node that stopped during a write from another machine gave `malformed HTTP response "HT"`, and a proxy gave 502. The command exited with 1, though the change was on disk.

**Cause.** The client listed the errors that leave a write unknown, and took every other for a refusal.

**Fix.** The list is turned round. A write has failed only if it was not sent, or got a 3xx, a 4xx, or a 500 in the node's own form. All else matches `ErrOutcomeUnknown`.

**Test.** `TestAWriteFailsOnlyIfItWasRefusedOrNotSent` in the root package.

**Cost.** A proxy's 502 for a node that is down is called unknown, since it cannot be told from a lost reply.
