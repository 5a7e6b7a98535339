# 015: overlapping cuts hide that a router was away for over E/4

Status: open, not tried.

**Found by** a model tracing the swarm ([hidden-cuts](../hidden-cuts.md)).

**Rate.** 22 of 2,500 drawn timings of a one-way cut of 0.25 to 0.31 E, with a second cut or a blackout aimed at the same routers. In 15 the router is counted, and in 7 it serves the other side's answer. With the victims drawn by chance it was 0 of 500, which I first took for a mend.

**Cause.** The second cut hides the one-way mark, and one slot that differs looks like an election. Taking that slot for proof would leave out routers whose links had died, and doubting it would cost answers at every blackout.

**Test.** `TestOpenWrongAnswer/15-` in `internal/lab/sim`, expected to fail. It has one such timing, with 58 of 60 seeds wrong.
