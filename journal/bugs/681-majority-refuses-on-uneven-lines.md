# 681: during a long cut, a small majority on uneven lines refuses calm ids

Status: open, not tried.

**Found by** a model running the audit's `uneven-changes`: a side of 40 said that too many routers had failed, over two epochs after the cut.

**Rate.** Of 360 simulated ids in a mesh of 60: 2 at `3d43e06`, 24 at `d0d032c` and 11 at `cedb2af`. So it is mostly the price of fixes since that release.

**Cause.** Not traced. It is not the canvass: without its infinite term the same seeds refuse. Doubts are the next suspect, since three are over 5% of such a side.

**Test.** `TestOpenMissingAnswer/681-` in `internal/lab/sim`, expected to fail.
