# 3350: after a power cut of all, a set-back of the clocks revived an expired value

Status: fixed if the value was fresh at the boot, or a time service had confirmed the time. The rest is a limit.

**Found by** a model testing the operator's tools, on real processes. Five routers were off for 40 s with right clocks. A value with a `max_age` of 60 s then expired, and the clocks went back by 36 s. It counted again at ages of 74 to 98 s.

**Cause.** The fix of [3230](3230-value-outlasts-max-age-after-a-set-back.md) saved the time off only while the date's run of mesh time lasted. A power cut of all ends that, and the stopwatch too.

**Fix.** The time off is then presumed from the dates, and saved. It goes by the first time of the boot that three clocks show and by which the value is fresh, and by any later one that a time service confirms too. The stopwatch or the date's own run replaces it.

**Tests.** `TestNoSetBackMakesAValueYoungerAfterAPowerCutOfAll` in `mesh` fails without it. The finder's script passes.

**Cost.** One write of the record after a power cut of all. And if most clocks boot ahead, by less than a value has left, it expires early by that much even once they are right. So it does by such a lead that a wrong time service confirms in a later boot, unless the stopwatch has the age. The status then names the leap.
That history reads like the finder's, so one of the two must be wrong, and a missing value misleads less. `TestAgesHoldThroughRandomLives` now also plays the time off, and allows that much in that history alone. `TestOpenAFreshValueCountsOnceClocksThatBootedAheadAreRight` is its expected failure, under 286.

**Left.** A value that is already past its `max_age` at the boot returns with a set-back, unless a time service had confirmed the time. It reads like a fresh one under clocks that booted far ahead, which must count once they are put right.
One or two clocks presume nothing, since a lone router's may be anything. `TestOpenAValueThatExpiredInAPowerCutOfAllStaysSoAfterASetBack` is the expected failure.
