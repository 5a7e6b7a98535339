# 310: an outage was listed as over while its routers were still dead

Status: fixed.

**Found by** a model testing the clients. Three of a region had failed. Each time that one router came back from a reboot as another of that region went down, the loss shrank by one. Routers that dropped their region and set it again did the same. 3d43e06 does neither.

**Cause.** A drop with a level total is booked as a move. Since [285](285-return-undoes-a-move.md), a gain undid a move only if another region dropped with it. A router that comes back from a reboot, or from no region, then counted twice.

**Fix.** A move that was booked while an arrival was due is marked unsure, and any gain undoes it. A sure one is undone by every gain that the total does not show, also across refusals.

**Test.** `TestRebootsInTurnEndNoOutage` and `TestRoutersThatComeBackToTheirRegionEndNoOutage` in `internal/history`.

**Cost.** Nothing measurable.
