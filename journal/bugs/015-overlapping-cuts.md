# 015: overlapping cuts hide that a router was away for over E/4

Status: open, not tried.

**Found by** a model tracing the swarm ([hidden-cuts](../hidden-cuts.md)).

**Rate.** Of drawn pairs of a long cut with a second cut or a blackout, 1 of 300 was wrong at `3d43e06`, and 0 of 500 at `94d5067`. That looked like a mend, but the one was wrong again a few commits later.

**Cause.** One slot that differs looks like an election.

**Test.** That one is the test of [14](014-one-way-cut-of-little-over-a-quarter.md).
