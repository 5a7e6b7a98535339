# 065: a router whose clock boots at, or goes back to, the time of a recording accepts it
Status: open, tried.

**Found by** a model [checking the platform](../platform-check.md). OpenWrt boots with the date of its newest file, which counts as set.

**Cause.** A packet to a stranger is bound to an address and to mesh time. Until the first vote, mesh time is the router's own clock. A recording still sets no clock, since a vote must echo a probe of this process.

**Tried.** A process now binds nothing by address until a peer has sealed a packet for its id on its own time. Until then it challenges a stranger, as a router behind a port forward always did. That mends one router's boot. It costs one round trip at each start, and a router that has met nobody needs the allowance for joiners with right clocks too. The simulator does not model it.

**What is left.** After a power cut of all, live peers confirm the stale time, and a running router's time can go back. A whole fix needs a challenge before every stranger's first packet, which adds a round trip to each meeting of mixers. That was not built.

**Tests.** `TestARecordingIsNotBoundAtARouterThatBootsAtItsTime`, and `TestARecordingIsNotBoundInAMeshThatBootsAtItsTime`, expected to fail. Not played on real processes.
