# 2338: routers that follow a minority's leap give no doubt

Status: fixed. Only a constructed router has shown it.

**Found by** a model reading `returns` in `leap.go`.

When a minority leaps in time across an epoch's start, the routers that follow the leap give no doubt for that epoch. They could be missing from an exact count.

**Cause.** A router dated its side's return by its own dispute. A follower's begins only when a peer has leapt, up to a slot and a round after that peer met the other time.

**Fix.** The probe that tells of a leap says how long ago its sender's side met the other time, and each follower passes that on.
At first a follower only counted from a slot and a round earlier, which missed one that follows a follower. It still does so for a peer that gives no moment. Going back three slots cost `side-returns-on-another-time` an id in every seed.

**A mistake.** A router whose own dispute was under way kept the moment of a leap that it had followed epochs before. That cost the majority of `side-returns-on-another-time` 128 ids in 200 seeds. `TestALeapOfLongAgoDatesNoLaterDispute` shows it.

**Cost.** About one such heal in six costs the majority one more id, by estimate, and that probe is two or three bytes longer.

**Tests.** `TestARouterThatFollowsALeapDoubtsTheEpochThatHasJustBegun` in `protocol` plays a chain of three followers, of which the last two took themselves for cut off. `TestASideThatMetAnotherTimeDuringAnEpochIsOutOfIt` holds the cost down.
