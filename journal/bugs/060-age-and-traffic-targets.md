# 060: 30 s at 200 B/s among 4 million is missed

Status: open, not tried.

**Found by** a model measuring the real day ([age-and-traffic](../age-and-traffic.md)).

**Rate.** [performance.md](../../docs/performance.md) has the figures. 3,000 routers miss both already, at a 40 s epoch: 35 s and 225 B/s in two short runs.

**Cause.** Beats are most of the traffic.

**Test.** `TestOpenMissingAnswer/60-` in `internal/lab/sim`, expected to fail. It plays 3,000, since 4 million take over an hour.
