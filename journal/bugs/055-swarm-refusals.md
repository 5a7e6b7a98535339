# 055: some random scenarios are slow or refused

Status: open, not tried.

**Found by** a model running the swarm ([last-causes](../last-causes.md)).

**Rate.** 66 of 24,025 at `eac7830`.

**Cause.** Not traced.

**Test.** None of its own: at that rate a search would take most of CI's time. Those of [43](043-minority-misses-its-fourth-id.md), [45](045-ten-bad-routers.md), [53](053-few-open-routers-left.md) and [54](054-slow-recovery-in-tiny-meshes.md) show a slow minority, a withheld answer, refusals and a slow recovery.
