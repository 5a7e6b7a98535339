# 2160: a field's first unit dropped every number, if the revision's number skipped one

Status: fixed, but for the cases under *Cost*. It came with the fix of [2148](2140-units-of-a-write.md), and was in no release.

**Found by** a model trying to break the last fixes. A revision named a field's first unit and overtook one that was waiting, or was signed with a higher `--number`. With all routers up, the field's count became 0.

**Cause.** A gap in the numbers was taken for a revision that the router had missed.

**Fix.** It is not, if the router was answering until about the new revision's first epoch: from six ids before it to one after. One that was off or paused has no answer so late, and one that was cut off went on for longer under the old questions.

**Test.** `TestAFirstUnitUnderASkippedNumberLeavesTheNumbersCounting` in `cmd/tidepool`.

**Cost.** A router still cannot tell a gap from a missed revision if the new one reaches it an epoch or more after it was due, or if it had no answer then. Its number is then missing, as its status says, until it is set again. One that comes back from a cut just as a second unit begins may take that for the first.
