# 3231: a value outlasts its `max_age` if the clocks are set back twice while its router is off

Status: open, and not attempted. It needs most clocks to have been ahead, which the assumptions exclude.

**Found by** the model that fixed [3230](3230-value-outlasts-max-age-after-a-set-back.md), on real processes. One router of five set a value with a `max_age` of 100 s and was off for 60 s. Meanwhile the clocks went back by 20 s twice. The value counted until it was about 140 s old. With one step of 40 s it expired on time.

**Cause.** The router never sees the run that dated its value again, so it cannot learn its time off. Its peers remember one former run, and only in memory. By reading, one set-back does the same if all of them restart before it is back.

**What a fix needs.** Peers would have to save several former runs and send them, which changes the protocol. Believing a date only while its run lasts would lose every such value at each power cut of all ([300](300-time-ahead-hides-time-off.md)).

**Test.** `TestOpenAValueExpiresOnTimeAfterTwoLeapsBackThatItsRouterMissed` in `mesh` is the expected failure.
