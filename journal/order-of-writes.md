# The order of writes

**The problem.** A client gives up a write, and has a second confirmed. The first must not run after it. [1480](bugs/1480-abandoned-write-undoes-a-confirmed-one.md) asked each client whether it was still there, and [2004](bugs/2004-abandoned-write-behind-a-relay.md) showed that a relay answers for it.
Programs that send a plain `curl` must keep working, and so must several writers at once.

The first write can be held in three places.

| Where it waits | What shows that it is older |
| --- | --- |
| In the router's kernel, while the node is paused or busy | The time of its arrival |
| In the network or a relay, with its close behind it | That its client has gone |
| In a proxy that hides the close | Only something that the client put in it |

| Option | Outcome |
| --- | --- |
| Probe harder | Helps only with the second. Kept for that: a half-closed peer gets five bytes 40 ms apart, since a relay needs three to bring back a reset |
| Refuse every half-closed write | Not built. It breaks BusyBox's `nc` |
| Order by the connection's age | Failed in 1480: 59 of 60 were undone |
| Order by the kernel's time of arrival | Taken for writes without a ticket. `TCP_INFO` has it to a clock tick, by a clock that is never set |
| Apply an overtaken write to the fields that nothing later has touched | Not built. It refuses nothing, but needs a rule for each kind of write, and its 200 would show a record without its value |
| Number the writes in the client | Not built. Each command is a new process, and a router's clock may be unset |
| `Expect: 100-continue` | Not built. An HTTP proxy answers that itself, and some writes have no body |
| A ticket from the node | Taken for the commands and the Go client. An older node ignores the header and applies the write, so no version is asked for |

**The rule.** Each write has a stamp, taken after its client began to send it. Writes run by stamp, and none runs after one to the same subject with a later stamp. The subject is the first part of its path.
A client that gives up and sends again gets a later stamp, so the old write runs first or never.

**Refusing must stay rare.** After a pause, requests are read in any order. So a write without a ticket waits for 10 ms, or for as long as it lay unread up to 100 ms, while earlier ones take their places. The same wait lets a relay's close arrive.
With 8 and with 100 plain writers beside a command, on a process that was paused for half of the time or not at all, about 2,000 writes were confirmed and none got 408. With 100, the gate dropped a fifth to a half of the writes, as it did before.

**A wrong guess.** A ticket first held its place for a fixed 200 ms, to stay under the gate's patience. A distant client then starved ([2127](bugs/2127-distant-client-starves.md)).

| Median time of a write, on loopback to a disk in memory | Before | Now |
| --- | --- | --- |
| Plain HTTP | 2.5 ms | 14 ms |
| `tidepool record set` | 13 ms | 15 ms |

Arrivals have since been [dated by the kernel's timestamps](bugs/2220-late-plain-write.md#writes-that-arrive-in-order), which adds 19 ms to a plain write.

**What is left.** The third case without a ticket, which no node can mend: [2220](bugs/2220-late-plain-write.md). The calls for macOS and FreeBSD compile, and have never run.
