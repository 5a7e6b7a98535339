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

Starting again is left to try. All routers leap together, and over eight polite leaves at once count as crashes, so it risks a false `partition`.
