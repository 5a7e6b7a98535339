# 400: a joiner's second leave hid a crash

Status: fixed.

**Found by** a model running the label's swarm, in 1 of 709 scenarios. A router restarted politely twice within an epoch, another crashed, and 8 of 9 said `whole` for one id.

**Cause.** The second leave was taken for the router that the count had lost, though the leaver had only been joining.

**Fix.** The leave of a router that is still awaited explains no drop of the count.

**Test.** `TestASecondLeaveOfAJoinerHidesNoCrash` in `internal/protocol/labeltest`.

**Cost.** None.
