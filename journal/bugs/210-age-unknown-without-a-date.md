# 210: after a reboot, a value counted past its `max_age` until the mesh had the date
Status: fixed, and so is the count of 0 under unset clocks. Open under clocks that come back stale, and for a `max_age` of a day or less: the count is then still 0. No mean can be served in either case.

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
| The answer's epoch is no date, but that of the side's memory is | A mesh that never had the time has no values that await it, and serves as before |
| Under half of the routers have a value | One router cannot force the refusal, so 324 does not return. The field comes back once most have measured again |
| The unset time has run for less than `max_age` | By then every earlier value has expired, and the count is true |

It is judged from the result alone, so no packet changes. Counting the values of unknown age in the pass was not built: it needs another layout, which `b1624841` could not mix with.

**Cost.** In a mesh that has lost the date for good, a field that under half of the routers hold is refused for `max_age` after each power cut of all. The swarm with dates is unchanged: 176 scenarios from seed 1500008200000, none wrong and 82.2% answered, before and after.

**Left.** Clocks that come back as a date before the values' own give a count of 0 as before. Nothing in a result tells how long such a side has run, so that refusal would have no end. The count is also 0 on a side whose disks hold no dated answer. From half of the routers on, the figures are those of the values that are in.

**Tests.** `TestAFieldWithAMaxAgeIsRefusedUntilTheClocksAreSet` on real processes, where it counted 0 before, and `TestAFieldThatMostLackIsRefusedWhileOlderValuesMayBeFresh` in `tally`.
`TestOpenAFieldWithAMaxAgeIsRefusedWhileTheClocksAreStale` and `TestOpenAFreshValueCountsBeforeTheClocksAreSet` are expected to fail.

## A `max_age` of a day or less

Open. A model testing the refusal found on real processes that such a field still has an exact count of 0 under unset clocks, in three runs of three. With 25 hours it is refused.
The epoch's end is taken for the time that has run, but unset mesh time starts at 24 hours. By the code, longer ages lose their last day of refusal. Subtracting that start in `protocol/serve.go` has not been tried.
`TestOpenAFieldWithAMaxAgeOfADayIsRefusedUntilTheClocksAreSet` is expected to fail.
