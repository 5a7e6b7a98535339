# 773: an outage left no past loss if its regions came back in turn

Status: fixed.

**Found by** a model testing the clients. Two routers in each of four regions crashed at once, and came back a region an id. No outage was listed afterwards, as in 3d43e06.

**Cause.** To keep reboots off the list, losses must add up to three routers. Since [165](165-smaller-claims.md) those that end together were added up, but not those that began together.

**Fix.** Losses of one or two routers that begin within an epoch and add up to three are marked, and listed whenever they end.

**Test.** `TestRegionsThatFailedTogetherAreListedThoughTheyReturnInTurn` in `internal/history`, and scattered outages in `TestLossesStateOnlyWhatHappened`.

**On the way.** Adding up all open losses would list every reboot during a long outage. The first version counted large losses too, and an older test showed a single router listed beside a region's outage. Small losses that neither begin nor end together stay unlisted.

**Cost.** Three reboots within an epoch can take three of the list's eight places.
