# 4012: an outage's time grew vaguer when its side climbed back over half

Status: fixed, but for the wait.

**Found by** a model that used the system as an operator would, on real processes.

**Cause.** What a minority sees is kept apart, and was dropped at its end. A region that stayed missing was then dated between the last answer over half and the next.

**Fix.** The side's losses that stay open are carried over, if the side has most of the new count and none of the region's routers came back. A peer that had answers of a larger side at that time still overrules them.
`catching_up` marks a list whose router is still asking about answers from before a current loss.

Carrying over every side's times was rejected by argument: three routers that rejoin the mesh would date each outage of that spell from their own cut.

**Left.** Routers that start together still need several epochs to find a peer that knows more. They now say so, and are no quicker.

**Test.** Two cases of `TestLosses`, and `TestASidesTimesReachThoseWhoLiftItAndGiveWayToALargerSides`.
