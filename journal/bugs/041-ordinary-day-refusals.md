# 041: one or two ids in 100 are refused on an ordinary day

Status: open, not tried.

**Found by** a model measuring the real day ([last-causes](../last-causes.md)).

**Rate.** Among 900 routers at a 40 s epoch, 98.5% of 345 ids are answered at `50be07a`, and 99.1% at `3d43e06` under the same seeds: five ids lost against three. At 10,000 it was 97.8% at `eac7830`, and was not measured again.

**Cause.** One doubt makes a small region's figure too wide. In the four ids that were once traced, a router had no company in the two slots before the epoch.

**Test.** `TestOpenMissingAnswer/41-` in `internal/lab/sim`, expected to fail.
