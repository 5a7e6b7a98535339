# 1480: an abandoned write undid a confirmed one

Status: fixed. It lost a confirmed record, against promise 5a. A relay defeated the fix below, and writes now have [an order of their own](../order-of-writes.md).

**Found by** a model's [recorded check](../last-check.md), in `chaos` with seed 39502 at `e9f8f028`.

**What happened.** A node is paused. A client sends a record, gives up after 2 s and closes its connection. It then sends another. The node wakes, confirms the second with 200, and then saves the first.

**Cause.** Requests that wait together reach the lock in any order. The network can reorder them too, with no pause: a closed connection still resends what it had sent.

| Option | Outcome |
| --- | --- |
| Drop a write whose peer has closed, if one on a later connection has begun | The first fix. The order of connections is not that of writes: see the table below |
| Refuse every write whose peer has closed | Not built. It breaks a client that closes only its sending half, as `nc` does, and misses a close that is still on its way |
| Have clients number their writes | Not built. It protects no `curl` |
| **Writes run one at a time, and each first proves that its client is still connected** | Taken |

**Why that is enough.** If the proof succeeds, the client had not hung up when that write got its turn, so whatever it sends afterwards comes behind it. Otherwise the write is refused, with 408. Every call that needs the token goes this way.

**The proof.** Each reply begins `HTTP/1.`, so the node sends the `H` beforehand. An open connection acknowledges it, half closed or not, and a closed one resets it.
Over Linux's loopback nothing is sent if the peer has closed neither half, since a close arrives at once.

| Confirmed writes undone, on a real process | First fix | Now |
| --- | --- | --- |
| The later write is on a new connection | 0 of 60 | 0 of 60 |
| On an older one | 59 of 60 | 0 of 60 |
| Behind 300 connections | 2 of 60 | 0 of 60 |
| On an older one, and both close their sending halves | 60 of 60 | 0 of 60 |
| No pause: the network holds the first write | 15 of 15 | 0 of 15 |

These are from [abandoned_write.py](../recorder/abandoned_write.py), with seeds 40001 to 40003, over loopback and a virtual LAN. It also has `curl`, `wget` and BusyBox's `nc` write over both.

**Cost.** A write from another machine takes one more round trip, and about 40 ms on a connection that is kept alive, whose acknowledgements are delayed.

**What it assumes.** A client gives up by closing its connection. Two writes that are open at once, as behind a proxy that keeps the first open, have no order.
The calls for macOS and FreeBSD were compiled and never run. Other systems cannot tell what was acknowledged, and take writes only over loopback.

**Tests.** `TestAWriteThatWasGivenUpDuringAPauseUndoesNoLaterOne` in `daemon` stops a real process; two of its four cases failed before. `TestOnlyAPeerThatIsStillConnectedIsTakenToRead` is in `api`.
