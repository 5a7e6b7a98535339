# 3400: a test needed a punctual relay, and failed by chance

Status: fixed. It was a fault of the test. What it showed of the product is a form of [2220](2220-late-plain-write.md).

**Found by** CI, on a machine that ran at half its usual speed. `TestAPlainWriteThatARelayDeliversLateWithItsCloseIsRefused` took 4 s for its usual 0.3 s under the race detector, and the abandoned write was applied.

**Cause.** The test's relay was a goroutine, in one process with tests that flood the server and a dozen that run browsers. The node waits 29 ms for a relay's close, and then asks for 160 ms whether its client has gone.
A relay that is held up for longer passes for a live client. A sleep of 50 ms before the relay's close gives CI's very message. Stopping the whole process at random did not, in 60 runs, since that stops the node too.

| Option | Outcome |
| --- | --- |
| Have the node wait longer | Not built. Until a stalled relay goes on, its bytes are those of a client that has a reply to wait for, with or without its sending half. Any wait has a longer stall, and every write from `curl` would pay it |
| Judge only if the relay was punctual | Not built. It would assert nothing on a slow machine |
| **The relay takes one step in each of the node's pauses** | Taken |

**Fix.** The lane's pause is a field, which the test replaces. The close now always comes after the node has read the request, which the old test left to chance.
It fails with two knocks for five, with no time between them, and without the wait for a close.

**The same mistake elsewhere.** With four copies of the package on two cores, seven other tests failed, all by their clients being late for the server's limits. Tests on sockets no longer run in parallel, with each other or with the browsers. Their limits and loads are as they were.

**Cost.** The package takes about half a minute longer.
