# 003: a router whose line was poor just before the epoch is left out

Status: open, not tried.

**Found by** a model tracing the swarm ([verdict](../verdict.md)).

**Rate.** At 70% loss it did not show in 200 seeds, nor at 80% in 40, which is why it looked mended. With four of 12 lines losing 90% until E/14 into the epoch, 16 of 40 seeds are wrong.

**Cause.** Two slots in which nothing came are taken for a blackout that reaches into the epoch, which must be out. Doubting both would doubt every such blackout, and [one doubt can cost an id](041-ordinary-day-refusals.md).

**Test.** `TestOpenWrongAnswer/3-` in `internal/lab/sim`, expected to fail.
