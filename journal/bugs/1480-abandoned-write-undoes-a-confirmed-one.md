# 1480: an abandoned write undoes a confirmed one

Status: open. It loses a confirmed record, against promise 5a.

**Found by** a model's [recorded check](../last-check.md), in `chaos` with seed 39502 at `e9f8f028`.

**How it shows.** A node is paused. A client sends a record, gives up after 2 s and closes its connection. It then sends another on a new connection. The node wakes, confirms the second with 200, and then saves the first.
Three answers counted the first record, and a read 15 s later returned it. So the advice to "repeat or undo" an open write "until that is confirmed" is not safe for an undo.

**Cause, by reading.** The lock in `daemon/change.go` is granted in order of arrival, to prevent just this. But connections that wait together get their goroutines at once, and those reach the lock in any order. Other writes take the same lock, and were not tried.

**Not tried.** Refusing a write, under the lock, whose peer has closed its connection. The request's context may learn that too late, so it would have to ask the socket.

**Test.** None in Go yet. [abandoned_write.py](../recorder/abandoned_write.py) showed it in 12 of 15 tries, and in all 15 with an older build.
