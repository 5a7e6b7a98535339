# 2338: routers that follow a minority's leap give no doubt

Status: open, not tried. No run has shown it.

**Found by** a model reading `returns` in `leap.go`.

When a minority leaps in time across an epoch's start, the routers that follow the leap give no doubt for that epoch. They could be missing from an exact count.

**Test.** None.
