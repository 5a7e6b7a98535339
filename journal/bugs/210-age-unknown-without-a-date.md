# 210: after a reboot, a value counted past its `max_age` until the mesh had the date
Status: fixed, and so is the count of 0 under unset or stale clocks, but for the form under *Left*. No mean can be served until the clocks are set.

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
| The answer's epoch is no date, but that of the side's memory is; or the clocks came back before that memory's date; or the router's own value waits for the time | A mesh that never had the time has no values that await it, and serves as before |
| Under half of the routers have a value | One router cannot force the refusal, so 324 does not return. The field comes back once most have measured again |
| That time has run for less than `max_age` | By then every earlier value has expired, and the count is true |

It is judged from the result and the [run of mesh time](../ages-of-values.md#runs-of-mesh-time), so no packet changes. Counting the values of unknown age in the pass was not built: it needs another layout, which `b1624841` could not mix with.

**Cost.** In a mesh that has lost the date for good, a field that under half of the routers hold is refused for `max_age` after each power cut of all. The swarm with dates is unchanged: 176 scenarios from seed 1500008200000, none wrong and 82.2% answered, before and after.

**Left.** If the clocks come back behind the values but not behind the side's last saved answer, only the routers that hold such a value refuse, and the others count 0. They get the same packets as where nobody has a value, and telling them needs that other layout. From half of the routers on, the figures are those of the values that are in.

**Tests.** `TestAFieldWithAMaxAgeIsRefusedUntilTheClocksAreSet` on real processes, where it counted 0 before, and `TestAFieldThatMostLackIsRefusedWhileOlderValuesMayBeFresh` in `tally`.
`TestOpenAFreshValueCountsBeforeTheClocksAreSet` and the last part of `TestAFieldIsRefusedUnderClocksThatAreOnlyBehindItsValues` are expected to fail.

## Stale clocks, and a `max_age` of a day or less

A model testing the refusal found on real processes that such a field still had an exact count of 0 under unset clocks. The epoch's end was taken for the time that had run, but unset mesh time starts at 24 hours.
Stale clocks had been left out because a result does not tell how long they have run. The run of mesh time tells that for both.

A date that is ahead of its epoch is not enough of a sign: it stays so after a leap back under running routers, whose values all count. So the side must also have booted behind its disks, which the label already notes.

`TestAFieldIsRefusedUnderUnsetOrStaleClocksForItsMaxAgeAndNoLonger` and the test above count 0 on real processes without the fix.
