# 065: a router whose clock boots at, or goes back to, the time of a recording accepts it
Status: open, not tried.

**Found by** a model [checking the platform](../platform-check.md). OpenWrt boots with the date of its newest file, which counts as set.

**Cause.** A packet to a stranger is bound to an address and to mesh time. Until the first vote, mesh time is the router's own clock. A recording still sets no clock, since a vote must echo a probe of this process.

**Considered.** Binding nothing by time until a live peer has confirmed it. That would cover one router's boot, but not a power cut of all, after which the live peers confirm the stale time. A whole fix needs a challenge before every stranger's first packet, which adds a round trip to each meeting of mixers. Neither was built.

**Test.** `TestARecordingIsNotBoundAtARouterThatBootsAtItsTime`, expected to fail.
