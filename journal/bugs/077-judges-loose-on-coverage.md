# 077: the judges are loose on coverage

Status: open, not tried.

**Found by** a model reviewing the tests. A missing router can hide among many blurred ones, the lab misses chains of short cuts, stalls excuse almost anything, and the audit asks only 97% on uneven lines.

**Cause.** See [judges](../judges.md).

**Fix.** None yet.

**Test.** `TestAMissingRouterCannotHideAmongManyBlurredOnes` in `internal/lab/check`, expected to fail. It concerns real processes; in the simulator a witness names the routers that an answer holds.

**Cost.** None.
