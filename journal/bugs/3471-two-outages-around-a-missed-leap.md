# 3471: a router that misses a leap between two outages of a region joins them

Status: open. The counts are right.

**Found by** the model that fixed [3470](3470-one-outage-listed-twice.md), by reading and in a unit test. It has not been run on real processes.

**Cause.** The router misses the end of one outage, the start of the next and a leap. Its first answer still lacks the region, so it takes the first outage to have gone on, and moves it with the leap.
That date is sooner than the second outage's, so it stands in a merge, and can spread. The first outage is also listed as past.

**Not tried.** The router could keep the former date while the loss is open. But it must tell peers of an open loss, and they could not tell it from a true one unless the account carried that date too.

**Test.** `TestOpenTwoOutagesAroundAMissedLeapKeepTheirDates` in `history` is expected to fail.
