# 353: a latecomer listed a change of region as a loss

Status: fixed.

**Found by** a model testing the clients. The move fell in the id that first counted a joiner. 3d43e06 did not do so.

**Cause.** The fix of [320](320-latecomer-misses-outage.md) took any rise of the total for a return.

**Fix.** Only a rise beyond `joining` counts.

**Test.** `TestALatecomerTakesNoJoinerForAReturn` in `internal/history`.

**Cost.** Nothing measurable.
