# 199: one router that is two go-betweens from the rest stops every answer

Status: fixed.

**Found by** a model trying to break the fix of [bug 138](138-one-bridge.md), on 24 real processes. One router had a path only to a second, and that one only to a third. None of 12 ids got a complete answer, and none a wrong one. `3d43e06` does the same.

**Cause.** The floods put the router on the side. But a record had to go straight to a mixer, and its one neighbour cannot find the executors to be one. So it was in doubt in every pass.

**Fix.** A router that has found no mixer in a calm pass also sends its next requests by way of a link. Both ends then reply the way that they were reached, for that pass. It goes on while the grant comes that way first.
The link passes on the sender's name and keeps nothing, so the hand-in is the usual one.

**Wrong guess.** Carrying only the hand-in's own messages passed the test. But the router must also relay a canvass to its mixer, or two circles could miss each other.

**Test.** `TestARouterBehindTwoGoBetweensWithholdsNoAnswer`: 48 of 48 ids are answered. On real processes the finder's script now has 12 of 12.

**Cost.** The first pass is still lost, and such a hand-in takes three times the packets. It was not measured by itself on the real day. Only one link carries, so a chain of three is likely to stop the answers still.
