# 805: routers are counted across a cut that the measure began too late to show

Status: fixed.

**Found by** a model running the swarm on `612102d`, as `swarm:6262003292`.

**Cause.** All routers restarted behind a cut that healed 0.047 E into an epoch. Only the two slots before the epoch show such a cut. The winner had started after them, so its history was blank there, and agreed with both sides.

**Fix.** A router that had company in those slots, where the measure is blank, is in doubt unless the epoch's first winner reached it within E/40.

**Test.** `TestCase/winner-starts-as-a-cut-heals`: 20 of 20 seeds were wrong, and none is. It was not played on real processes.

**Cost.** Such an id is refused.
