# 1480: an abandoned write undoes a confirmed one

Status: fixed on Linux, where the later write comes on a later connection. It lost a confirmed record, against promise 5a.

**Found by** a model's [recorded check](../last-check.md), in `chaos` with seed 39502 at `e9f8f028`.

**How it shows.** A node is paused. A client sends a record, gives up after 2 s and closes its connection. It then sends another on a new connection. The node wakes, confirms the second with 200, and then saves the first.
Three answers counted the first record, and a read 15 s later returned it. So the advice to "repeat or undo" an open write "until that is confirmed" is not safe for an undo.

**Cause, by reading.** The lock in `daemon/change.go` is granted in order of arrival, to prevent just this. But connections that wait together get their goroutines at once, and those reach the lock in any order. Other writes take the same lock, and were not tried.

**Fix.** A write is dropped if the kernel says that its peer has closed, and a write has begun on a later connection. Otherwise such a write runs while others wait. Refusing all of them would break a client that closes only its sending half.

**What is left.** A later write over an older connection that was kept alive, and one that waits behind over 256 others.

**Tests.** `TestOnlyAnAbandonedWriteThatALaterOneHasOvertakenIsDropped`. On a real process, [abandoned_write.py](../recorder/abandoned_write.py) went from 12 of 15 writes undone to none.
