# 065: a router whose clock boots at, or goes back to, the time of a recording accepts it
Status: fixed for a power cut of all. Open for a router that has lost its `state`, and for a time that goes back under a running process.

**Found by** a model [checking the platform](../platform-check.md). OpenWrt boots with the date of its newest file, which counts as set.

**Cause.** A packet to a stranger is bound to an address and to mesh time. Until the first vote, mesh time is the router's own clock. A recording still sets no clock, since a vote must echo a probe of this process.

**Tried.** A process now binds nothing by address until a peer has sealed a packet for its id on its own time. Until then it challenges a stranger, as a router behind a port forward always did. That mends one router's boot. It costs one round trip at each start, and a router that has met nobody needs the allowance for joiners with right clocks too. The simulator does not model it.

**Fix.** The state dates each of its writes. A later process [challenges strangers](../times-lived-twice.md) while its time is one that an earlier one may have reached.

**Tests.** `TestARecordingIsNotBoundAtARouterThatBootsAtItsTime` and `TestARecordingIsNotBoundInAMeshThatBootsAtItsTime` in `internal/envelope`, and `TestWhichTimesAnEarlierProcessMayHaveBeenThrough` in `internal/saving`. `TestARecordingIsNotAcceptedAgainWhenTheTimeGoesBackToIt` plays ten packets to a real process again, which took all ten before and none now. A reboot was not played on real processes, only a restart with the clock set back.

**Cost.** For up to seven hours after a power cut of all, about 15% more bytes. Beside a router that loses 70%, four points fewer answers in that time, which is [2581](2581-a-challenge-costs-answers.md).

**What is left.** An upgraded router is covered only from its first write of `state`. A wiped router has the same disk as a new one, so only a challenge of every stranger would cover it; that was built in the simulator, and breaks promise 6 on every day. `TestOpenARecordingIsNotBoundAtAWipedRouterInAMeshThatBootsAtItsTime` is expected to fail.
If the time goes back under a running process, its id and its peers are the same, so a challenge proves nothing. It would have to remember every packet, or start again at each leap.

`TestOpenARecordingIsNotBoundWhenTheTimeGoesBackUnderARunningProcess` is expected to fail.

**Tried and left out: starting again at a leap back** ([patch](../patches/restart-at-a-leap-back.patch)). All routers leap together, so all lose their memory together. In five of five real meshes, of three and five routers, setting the clocks back by 75 s then deleted a question's answer on every router, where it stays without the patch. That is [2110](2110-clock-step-deletes-questions.md) again, from an ordinary correction of the clocks, to stop someone who has recorded the line. The new processes would also have to challenge every stranger for as long as the leap, at the price of [2581](2581-a-challenge-costs-answers.md).
I had expected a false `partition`, and that the leap would be forgotten and [300](300-time-ahead-hides-time-off.md) return. Neither showed, since the restarts were a moment apart and the first learned from the last. Nothing makes sure of that.

**Tried and left out: a new id that inherits the memory** ([patch](../patches/a-new-id-at-a-leap-back.patch), the last row's). The node says goodbye and is replaced within the process. The new one has its time, questions, revisions and word, and the listeners stay open.
That stops the recording: of about 180 packets played again, nine in ten were rejected, where none had been. The rest were not traced. Kept answers stayed, too. But routers change their ids at different moments, and the others count in between.

Real meshes of eight routers, three of them three epochs old, had their clocks set back by about 30 s. No router was stopped or cut off.

| The id changes | Meshes with a wrong answer | Which |
| --- | --- | --- |
| Never | 0 of 9 | |
| When the time reaches packets that were forgotten | 1 of 1 | `5 partition of 8`. The young routers got there later |
| At the leap | 2 of 9 | `7 partition of 8`, where one router changed twice, and `6 whole of 6` on all eight |
| A quarter of an epoch after it | 1 of 8 | `2 partition of 8`, on the two routers of `b1624841`, which keep their ids |

Two meshes in each row but the second had two such routers. At the leap, a heal, a standing partition and 24 clocks that were set one by one were each right once.
So an ordinary correction of the clocks would risk a wrong answer, to stop someone who has recorded the line. The patch also restarts the uptime by which values age, which it would have to hand over.

**Tried and left out: each sender's highest counter** ([patch](../patches/highest-counters.patch)). In a period whose marks are forgotten, a datagram must be past that counter. The table holds 1,024 senders. It was played in the envelope's tests, and not on real processes.

| | Without | With |
| --- | --- | --- |
| Recordings of 1,000 senders that are delivered again | 1,000 | 0 |
| Of 4,000 senders | 4,000 | 3,848 |
| Of two new datagrams that overtake each other | 2 | 1 |

A router of a large mesh meets new senders without end, so the bug stays there. Every mesh would lose each overtaken datagram for as long as the leap. By the code, a sender that was last heard half a circle of its counter ago, a day and a half, would be cut off one way. That risks answers after an ordinary correction of the clocks. Nothing else is left to try beside `b1624841`.

| Also worked through | Why not |
| --- | --- |
| Ask a sender for its present counter | The reply of `b1624841` echoes nothing, so it can be a recording too |
| Seal for the run of mesh time | `b1624841` could not read it, and a router that took both forms would take recordings in the older |
