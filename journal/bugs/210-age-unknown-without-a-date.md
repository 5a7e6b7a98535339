# 210: after a reboot, a value counted past its `max_age` until the mesh had the date
Status: fixed, and so is the count of 0 under unset or stale clocks, unless a mixer is of `b1624841`. No mean can be served until the clocks are set.

**Found by** the model that fixed [114](114-values-dated-1970.md), by reasoning. It needs a side on which no two routers have the time, as after a power cut of all and before NTP answers.

**Cause.** Nothing tells how long the router was off. 3d43e06 dropped every dated value then, and the first fix counted each by the age that it was known to have reached.

**Fix.** Such a value is [unsure](../ages-of-values.md) while mesh time is over 16 epochs behind the side's calendar, and its date gives no age. A stale time that hides from that is [420](420-stale-time-misjudges-ages.md), whose scenario `clocks-stand-still-without-power` is expected to fail.

**Test.** `TestAValueIsUnsureIfNothingHasMeasuredItsTimeOff`, and the swarm's scenarios with dates. On real processes, the reproduction of 186 shows the refusal.

**Cost.** After such a power cut, fields with a `max_age` are refused until the time comes. The count, the label and the other fields are served.

**Since then** [the rule has changed](../ages-of-values.md#the-rule): after a reboot, a value that no dates prove fresh is missing, and the status says why.

**No mean can be served then.** Take a mesh that was off for five minutes, and one that was off for a month. Both boot with the same disks and unset clocks, so they exchange the same packets. The first must count a value with a `max_age` of three days, and the second must not. No reply is right for both but a refusal, and an earlier form of that let one router [withhold everyone's means](324-unknown-age-withholds-means.md).

## The field is refused

A second reader pointed out that an exact count of 0 is right in only one of those histories, and a refusal in both. So a router now refuses every figure that a field with a `max_age` goes into, and a question that names it, while all of this holds:

| Condition | Why |
| --- | --- |
| The answer's epoch is no date, but that of the side's memory is; or a value of the field waits for the time, and more routers wait than have one | A mesh that never had the time has no values that await it, and serves as before |
| Under half of the routers have a value | One router cannot withhold a field that most have, as in 324. The field comes back once most have measured again |
| That time has run for less than `max_age` | By then every earlier value has expired, and the count is true |

It is judged from the result and the [run of mesh time](../ages-of-values.md#runs-of-mesh-time). Counting the values of unknown age in the pass was not built: it needs another layout, which `b1624841` could not mix with.

**Cost.** In a mesh that has lost the date for good, a field that under half of the routers hold is refused for `max_age` after each power cut of all. The swarm with dates is unchanged: 176 scenarios from seed 1500008200000, none wrong and 82.2% answered, before and after.

**Left.** From half of the routers on, the figures are those of the values that are in.

**Tests.** `TestAFieldWithAMaxAgeIsRefusedUntilTheClocksAreSet` on real processes, where it counted 0 before, and `TestAFieldThatMostLackIsRefusedWhileOlderValuesMayBeFresh` in `tally`.
`TestOpenAFreshValueCountsBeforeTheClocksAreSet` is expected to fail.

## Stale clocks, and a `max_age` of a day or less

A model testing the refusal found on real processes that such a field still had an exact count of 0 under unset clocks. The epoch's end was taken for the time that had run, but unset mesh time starts at 24 hours.
Stale clocks had been left out because a result does not tell how long they have run. The run of mesh time tells that for both.

`TestAFieldIsRefusedUnderUnsetOrStaleClocksForItsMaxAgeAndNoLonger` counts 0 on real processes without that.

## The routers say that a value waits

Stale clocks were first told from the side's memory: it had booted behind its disks, and its date was ahead of its epoch. A model testing the label's changes broke that twice on real processes.

| History | Outcome | Cause |
| --- | --- | --- |
| The clocks were once fast. Later they came back stale, and were set | The field stayed refused | The date stays ahead for good after a leap back |
| Six of seven came back stale, and one ran on | That one served a count of 1 | Its memory prevailed, and was from no disk |

**Fix.** That rule is gone. A router whose value waits for the time says so in the pass, and the result tells all. So the refusal also reaches routers without a value when the clocks are only a little stale.

**Tests.** `TestAFieldThatMostLackIsBackOnceTheClocksAreSetThoughTheyWereOnceFast`, `TestARouterThatRanOnRefusesAFieldWhoseValuesWaitAtTheOthers` and `TestAFieldIsRefusedUnderClocksThatAreOnlyBehindItsValues` failed before, on real processes.

**Cost.** Some bytes in hand-ins and exchanges while a value waits, and none otherwise. One waiting value had all routers refuse every field that under half have, until [3180](3180-one-waiting-router-withholds-a-field.md).

**Left.** Routers of `b1624841` neither give the news nor pass it on. Then a router without such a value can count 0 under stale clocks, as that release does.
