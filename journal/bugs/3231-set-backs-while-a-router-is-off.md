# 3231: a value outlasts its `max_age` if the clocks are set back twice while its router is off

Status: fixed where three peers have run on since the write. The rest needs most clocks to have been ahead, which the assumptions exclude.

**Found by** the model that fixed [3230](3230-value-outlasts-max-age-after-a-set-back.md), on real processes. One router of five set a value with a `max_age` of 100 s and was off for 60 s. Meanwhile the clocks went back by 20 s twice. The value counted until it was about 140 s old. With one step of 40 s it expired on time.

**Cause.** The router never sees the run that dated its value again, so it cannot learn its time off. Its peers remember one former run, and only in memory, so one set-back does the same if all of them restart before it is back.

**Fix.** The [stopwatch](../ages-of-values.md#the-stopwatch) measures the time off through any number of leaps, and outlasts a restart without a reboot.

| Five real routers, `max_age` 45 s | Last served at the age of, before | With the fix |
| --- | --- | --- |
| Two set-backs of 12 s | 70 s | 47 s |
| One of 24 s, and a restart of all the others | 70 s | 48 s |

An answer is served for up to 3 s there.

**Tests.** A row of `TestTheStopwatchAgesAValueWhateverTheClocksDo` in `mesh`, and `TestTheStopwatchOutlastsARestartButNoReboot` in `daemon`.

**Left.** Fewer than three such peers, as in [3066](3066-value-lost-when-clocks-are-set.md). A site that boots behind a cut can also displace a stopwatch of under 24 epochs, as a model testing it found (`TestOpenAYoungStopwatchOutlastsOneThatASiteStartsLater`). If all reboot, this is [300](300-time-ahead-hides-time-off.md).
`TestOpenAValueExpiresOnTimeAfterTwoLeapsBackThatItsRouterMissed` in `mesh` is the expected failure.

## Tried and left out: one order for all stopwatches

Young stopwatches go by name, and old ones by age, or by name if they began within a slot of each other. Using the second order for both removes a rule. The young stopwatch's expected failure then stops showing, and the package's other tests pass.
But they probe in step, so two stopwatches there begin either together or half an epoch apart. With probes at random moments, a mesh that boots at once often ends up with several:

| Routers | Runs of 20 with several stopwatches after 24 epochs, today | With one order |
| --- | --- | --- |
| 12 | 0 | 0 |
| 200 | 0 | 4 |
| 3,000 | 0 | 13 |

"Within a slot" is not transitive, so three can each beat the next. That is the likely cause; it was not traced.
Counting no value with a `max_age` by its date after a reboot would end the rest of the bug, and [empty those fields at every power cut](../ages-of-values.md#the-rule).
