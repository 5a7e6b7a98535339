# 3472: an outage that ended at a leap reaches a router that was off late

Status: open. It is the cost of the fix of [3470](3470-one-outage-listed-twice.md), which stays, since a false outage misleads more than a missing one.

**Found by** a model that tried to break the last fixes, on real processes. A region returned, the clocks were set by an hour, and a router that had been off started. It listed the outage after 12 to over 22 epochs, where it had taken under four.

**Cause.** A router that is still asking its peers passes on no loss that a leap may have moved in vain. After a leap all are asking. By reading, the other may use up its asks first, and then never gets it.

**Tried.** Passing such a loss on at once mends this, and lists 3470's outage twice again. A reply would have to carry the former date, which was not built.

**Expected failure.** `TestOpenAnOutageThatEndedAtALeapReachesARouterThatWasOff` in `history`.
