# 2220: a proxy can deliver an abandoned write late, if that has no ticket

Status: fixed for writes that arrive in order. What is left is a limit: one that a proxy delivers after the later one. It is what remains of [2004](2004-abandoned-write-behind-a-relay.md).

**Found by** the model that fixed 2004, by reasoning.

**What happens.** `curl` sends a write through a proxy and gives up. The proxy holds it back, passes on a later write first, and then delivers the first on a connection that it keeps open. Both are applied, the older last.
A relay that passes on the close does the same if it stalls: for 30 ms before the close, or for about 0.1 s after it. [3400](3400-a-test-needed-a-punctual-relay.md) showed that.
Off Linux, it also holds for writes that wait through a pause.

**Why no fix is possible.** The node gets the same bytes at the same times as if a client had sent the two writes in that order, and then it must apply both. Only the client can say otherwise.
A redirect that carries a ticket would say it, but `curl` follows none unless told to, so the manual's own example would stop working.

**Way out.** The commands and the Go client take a ticket, and are not affected. Any other client can: see docs/api.md.

**Test.** `TestOpenAPlainWriteThatAProxyDeliversLateOnAnOpenConnectionUndoesNoLaterOne` and `TestOpenAPlainWriteThatARelayDeliversLateAndThenStallsUndoesNoLaterOne` in `api` are expected failures.

**The other ways out, each worked through.** The two histories are: a client sends X, gives up and has Y confirmed, while a proxy holds X; and a client has Y confirmed and then sends X.

| Option | Why not |
| --- | --- |
| Refuse a write without a ticket | Breaks every client of `b1624841`'s manual |
| Refuse one whose connection is older than the last write | A proxy may open its connection late, and a client that keeps one alive would be refused |
| Refuse one that has `Via` or `X-Forwarded-For` | A TCP proxy adds neither, and each client behind an honest one would break |

## Writes that arrive in order

I first argued that two writes under 20 ms apart were part of the limit. A model reading that argument pointed out that the kernel knows their order. It matters: a relay that was held up sends all that it has at once.

**Fix.** The listener asks for `SO_TIMESTAMP`, and each read first peeks at the date of its bytes. That date is by the wall clock, so it is kept within what `TCP_INFO` allows. Such a write has 1 ms of slack where it had 20, and waits 19 ms longer for earlier ones, so that no more are refused.

**Test.** `TestWritesThatWaitedThroughAPauseAreAllAppliedInTheOrderOfTheirArrival` in `daemon` sends eight writes at once to a paused process. The last was undone in five rounds of eight, and is now in none.

**Cost.** 19 ms for each write without a ticket, and a system call for each read. Off Linux nothing has changed.
