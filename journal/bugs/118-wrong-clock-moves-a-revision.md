# 118: a wrong clock at boot applied a waiting revision, or undid one in force

Status: fixed.

**Found by** two models, one testing the operator's tools and one playing a mesh in the field. A router that booted two hours fast applied a revision an hour early, and was left out until it was due. Eight routers that booted in 1970 went back to the mesh file's questions, and left out those with a battery clock.

**Cause.** A node threw replaced questions away by its own clock, before it had mesh time. And the revision in force was a function of the epoch's id alone, which goes back when the clocks do.

**Fix.** The shelf prunes by no clock. A revision has *begun* once a side of over half has answered under it, by a time that most clocks show ([258](258-one-fast-clock-begins-a-revision.md), [259](259-lone-founder-begins-a-revision.md)). That is saved and passed on, it keeps the revision in force at any time, and only it lets older ones go. [changing-questions](../changing-questions.md) has the alternatives.

**Test.** `TestARevisionThatHasBegunOutlastsAnUnsetClock` in `internal/protocol/revision`, and `TestAWrongClockAtBootMovesNoRevision` in `internal/protocol/mixing`. Both cases pass on real processes.

**On the way.** Without the saved mark, all eight agreed and were counted, but under the old questions until the time came.

**What is left** is [286](286-clocks-still-move-a-revision.md).

**Cost.** One more write on each router for each revision.
