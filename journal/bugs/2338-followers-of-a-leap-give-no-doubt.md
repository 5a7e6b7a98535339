# 2338: routers that follow a minority's leap give no doubt

Status: fixed for a router that follows the first to leap, and open for one that follows a follower. Only a constructed router has shown either.

**Found by** a model reading `returns` in `leap.go`.

When a minority leaps in time across an epoch's start, the routers that follow the leap give no doubt for that epoch. They could be missing from an exact count.

**Cause.** A router dated its side's return by its own dispute. A follower's begins only when a peer has leapt, up to a slot and a round after that peer met the other time.

**Fix.** A follower counts from so much earlier. Going back three slots was tried first, and cost `side-returns-on-another-time` an id in every seed.

**Cost.** About one such heal in six costs the majority one more id, by estimate. A router that follows a follower gains nothing more, and rests on the E/4 that sides have to meet.

**Test.** `TestARouterThatFollowsALeapDoubtsTheEpochThatHasJustBegun` in `protocol`.

`TestOpenARouterThatFollowsAFollowerDoubtsThatEpochToo` is expected to fail, for what is open. A leap could say when its side met the other time, which was not tried.
