# 342: a router that restarted on a new address counted only itself

Status: fixed.

**Found by** the models that were fixing coverage and checking the replaced tests, as three untraced scenarios of the swarm. Two became bugs 620 and 622. The third is `swarm:8101002417` at `d0d032c`.

**Wrong guess.** Its peers had been paused together, and we blamed that. The pause had no part in it.

**Cause.** The launch had spent the four writes that contacts may have. Of the two routers on the disk, one crashed and one moved. Two joiners were the router's links for an epoch, but never reached its disk.
It then restarted on a new address, so nobody could call it either. This is a form of [bug 12](012-only-dead-contacts.md).

**Fix.** If the disk names under 16 contacts and none of the router's links, the write may dig as deep as a count's. Bug 12 rejected that for every new contact, since it takes the label's writes. This case needs all links to be new.

**Test.** `TestADiskThatNamesNoLinkIsWrittenThoughALaunchHasSpentTheBudget`. The scenario turns right at `d0d032c` with this change. Later changes have redrawn it, so its expected failure is gone. It was not run on real processes.

**Cost.** Two more of a burst's ten writes, at most. The day's limit is the same.
