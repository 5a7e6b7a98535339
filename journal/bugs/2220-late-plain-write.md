# 2220: a proxy can deliver an abandoned write late, if that has no ticket

Status: open, and the node cannot mend it. It is what remains of [2004](2004-abandoned-write-behind-a-relay.md).

**Found by** the model that fixed 2004, by reasoning.

**What happens.** `curl` sends a write through a proxy and gives up. The proxy holds it back, passes on a later write first, and then delivers the first on a connection that it keeps open. Both are applied, the older last.
The same holds if two such writes reach the router under 20 ms apart. Off Linux, it also holds for writes that wait through a pause.

**Why no fix is possible.** The node gets the same bytes at the same times as if a client had sent the two writes in that order, and then it must apply both. Only the client can say otherwise.
A redirect that carries a ticket would say it, but `curl` follows none unless told to, so the manual's own example would stop working.

**Way out.** The commands and the Go client take a ticket, and are not affected. Any other client can: see docs/api.md.

**Test.** `TestOpenAPlainWriteThatAProxyDeliversLateOnAnOpenConnectionUndoesNoLaterOne` in `api` is an expected failure.

**The other ways out, each worked through.** The two histories are: a client sends X, gives up and has Y confirmed, while a proxy holds X; and a client has Y confirmed and then sends X.

| Option | Why not |
| --- | --- |
| Refuse a write without a ticket | Breaks every client of `b1624841`'s manual |
| Refuse one whose connection is older than the last write | A proxy may open its connection late, and a client that keeps one alive would be refused |
| Refuse one that has `Via` or `X-Forwarded-For` | A TCP proxy adds neither, and each client behind an honest one would break |
| Date arrivals to the nanosecond | It orders two writes that come under 20 ms apart by their arrival. But the first was given up before the second was sent, so something has held it, and may as well let it arrive second |
