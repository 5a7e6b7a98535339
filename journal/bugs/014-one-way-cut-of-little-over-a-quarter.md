# 014: a router behind a short one-way cut serves the other side's answer

Status: open, not tried.

**Found by** a model tracing the swarm ([verdict](../verdict.md)).

**Rate.** 32 of 200 seeds, where a cut of 0.28 E begins just before an epoch's end, and one of six routers has a blackout within it. That is about as often as both hit the same router. With a crash, a restart or loss as the second fault, 0 of 500 drawn timings. [With a pause](143-one-way-cut-with-a-pause.md) it is fixed.

**Cause.** The first slot of a one-way cut seems shared, and the blackout hides the next. The router fetches the result once the cut heals.

**Test.** `TestOpenWrongAnswer/14-` in `internal/lab/sim`, expected to fail.
