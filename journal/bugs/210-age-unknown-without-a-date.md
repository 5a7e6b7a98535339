# 210: after a reboot, a value counted past its `max_age` until the mesh had the date
Status: fixed. Open: after a power cut of all, such a field has a count of 0 until the clocks are set.

**Found by** the model that fixed [114](114-values-dated-1970.md), by reasoning. It needs a side on which no two routers have the time, as after a power cut of all and before NTP answers.

**Cause.** Nothing tells how long the router was off. 3d43e06 dropped every dated value then, and the first fix counted each by the age that it was known to have reached.

**Fix.** Such a value is [unsure](../ages-of-values.md) while mesh time is over 16 epochs behind the side's calendar, and its date gives no age. A stale time that hides from that is [420](420-stale-time-misjudges-ages.md), whose scenario `clocks-stand-still-without-power` is expected to fail.

**Test.** `TestAValueIsUnsureIfNothingHasMeasuredItsTimeOff`, and the swarm's scenarios with dates. On real processes, the reproduction of 186 shows the refusal.

**Cost.** After such a power cut, fields with a `max_age` are refused until the time comes. The count, the label and the other fields are served.

**Since then** [the rule has changed](../ages-of-values.md#the-rule): after a reboot, a value that no dates prove fresh is missing, and the status says why.

**No mean can be served then.** Take a mesh that was off for five minutes, and one that was off for a month. Both boot with the same disks and unset clocks, so they exchange the same packets. The first must count a value with a `max_age` of three days, and the second must not. No reply is right for both but a refusal, and an earlier form of that let one router [withhold everyone's means](324-unknown-age-withholds-means.md).

**Left to try,** as a second reader pointed out: refuse the field, and not give a count of 0, while most of the side has no time. One router cannot force that. A mesh that never has the time must still serve the values of the present boot, so the pass would have to count those of unknown age.
`TestOpenAFreshValueCountsBeforeTheClocksAreSet` in `mesh` is the expected failure.

**Left to try.** A second model accepts that no mean can be served, but not that the count must be 0: a refusal is right in both histories. A field could be refused only while most of the side has no time. One router cannot bring that about, so 324 would not return.
