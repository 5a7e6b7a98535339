# 2004: behind a relay, an abandoned write undid a confirmed one

Status: fixed, but for [2220](2220-late-plain-write.md). It lost a confirmed record, against promise 5a.

**Found by** a model testing the HTTP interface and the Go packages. A node was paused, a write through `socat` was given up, and a second was confirmed. The first then ran.

**Cause.** The fix of [1480](1480-abandoned-write-undoes-a-confirmed-one.md) asked whether the client was still there, and a relay acknowledges the probe itself. A proxy that keeps the connection open defeated it too. Open writes had no order.

**Fix.** Writes run in the order of a stamp, and never after a write to the same subject with a later one. The stamp is a ticket for the commands and the Go client, and the kernel's time of arrival for anyone else. [The design](../order-of-writes.md) has the options.

**Test.** `TestAWriteThatWasGivenUpDuringAPauseUndoesNoLaterOne` in `daemon` has three new cases, and all failed before. In `api`: `TestAClientsWriteThatAProxyDeliversLateUndoesNoLaterOne` and `TestAPlainWriteThatARelayDeliversLateWithItsCloseIsRefused`. With `socat` before a real process, 0 of 20 writes were undone.

**Cost.** A write without a ticket takes 12 ms more, or 170 ms more if its client has closed its sending half. One with a ticket takes a second request, 2 ms on loopback.
