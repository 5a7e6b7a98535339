# 2910: after a power cut of all, one joiner dated an open outage in 2084 on every router

Status: fixed. [2911](2911-stale-clocks-pass-an-outages-date.md) was a further form.

**Found by** a model testing the fix of [2745](2745-wrong-date-of-a-loss-spreads.md), on real processes. A region was lost, all rebooted with unset clocks, a router joined, and the clocks were set. With stale clocks the date was two hours late.

| Cause | Fix |
| --- | --- |
| The leap spared the peers' saved date, but moved the joiner's copy of it. The joiner was then the only one that was sure, so all took its date | A time that is learnt from a peer is unsure too, unless it lies within that peer's unbroken answers. No packet changes |
| A member that was off at the fall first saw it in 1970. That won as the earlier date, and the leap made it the time of the boot | A fall across a clock that went back gives way to any other account of that loss |

**On the way.** With only the first fix, the member's form still ended two hours late in one run of three.

**Tests.** `TestAJoinerMovesALossAtALeapOnlyIfItsPeerDoes` and `TestAFallSeenAcrossAClockThatWentBackGivesWayAndDoesNotSpread` in `internal/history` fail without the two. The finder's script passes with unset, stale and resumed clocks, once each, and in six runs of six with the member.

**Cost.** If the peer has only missed some answers since the fall, the joiner is unsure without need. A leap then leaves its date until it asks again, and it can take the date of a router that has missed that leap. This was not measured.
