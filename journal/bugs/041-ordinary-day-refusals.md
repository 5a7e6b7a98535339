# 041: about one id in 40 is refused on an ordinary day

Status: open, not tried.

**Found by** a model measuring the real day ([last-causes](../last-causes.md)).

**Rate.** At a 40 s epoch, 97.3% is answered among 900 routers (184 ids), and 99.1% among 400 (230 ids). At 10,000 it was 97.8% at `eac7830`, and was not measured again.

**Cause.** One doubt makes a small region's figure too wide. In the four ids that were once traced, a router had no company in the two slots before the epoch.

**Test.** `TestOpenMissingAnswer/41-` in `internal/lab/sim`, expected to fail.
