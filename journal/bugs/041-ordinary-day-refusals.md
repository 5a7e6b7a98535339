# 041: one or two ids in 100 are refused on an ordinary day

Status: open, not tried.

**Found by** a model measuring the real day ([last-causes](../last-causes.md)).

**Rate.** Among 900 routers at a 40 s epoch, 98.5% of 345 ids are answered at `50be07a`, and 99.1% at `3d43e06` under the same seeds: five ids lost against three. At 10,000 it was 97.8% at `eac7830`, and was not measured again.

**Cause.** One doubt makes a small region's figure too wide. In the four ids that were once traced, a router had no company in the two slots before the epoch.

**Test.** `TestOpenMissingAnswer/41-` in `internal/lab/sim`, expected to fail.

**At `694a642`.** `sim scenarios/real-day.json --nodes 10000 --epoch 40s --seed 200 --seeds 24` has 216 ids. `3d43e06` answers 97.7%, with a p99 age of 36.8 s at 232 B/s. This code answers 96.7%, with 39.2 s at 225 B/s. The difference is two ids.
