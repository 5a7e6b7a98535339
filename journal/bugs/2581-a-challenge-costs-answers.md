# 2581: after a power cut of all, one lossy router can cost everyone answers

Status: narrowed: it ends once a time service has set the clocks. Open for a mesh without one, as the price of the fix of [65](065-recordings-at-a-stale-boot.md). It breaks promise 6 for up to seven hours.

**Found by** the model that made that fix, with [a model of it in the simulator](../times-lived-twice.md). Beside one router that loses 70%, 1,000 routers answered 96.0%, where they had answered 99.99%. No answer was wrong.

**Cause.** Each first packet to a stranger then needs a round trip, which such a line completes one time in eleven.

**Fix, where a time service runs.** The state notes whether the kernel called the clock synchronised, and it showed mesh time. If that held at the last write and holds now, both are the true time, and the earlier process cannot have reached beyond this one's start. The challenge then ends.
After a power cut of five real routers, all four that were looked at went on challenging without the flag, and none with it. `TestWhichTimesAnEarlierProcessMayHaveBeenThrough` has the cases.

**Why the rest stays.** Without that word, clocks that resume where they stopped look like right ones.

**Worked through and dropped.** Several copies of the question would break the bound on what a recording draws. An hourly write would shorten the spell to an hour, for 24 more writes on every calm day.

**Test.** `TestOpenAStrangersFirstDatagramNeedsNoRoundTripAfterAPowerCutOfAll` in `internal/envelope` shows the cause, and is expected to fail.
