# 2581: after a power cut of all, one lossy router can cost everyone answers

Status: open. It is the price of the fix of [65](065-recordings-at-a-stale-boot.md), and breaks promise 6 for up to seven hours.

**Found by** the model that made that fix, with [a model of it in the simulator](../times-lived-twice.md). Beside one router that loses 70%, 1,000 routers answered 96.0%, where they had answered 99.99%. No answer was wrong.

**Cause.** Each first packet to a stranger then needs a round trip, which such a line completes one time in eleven.

**Worked through and dropped.** Several copies of the question would break the bound on what a recording draws. An hourly write would shorten the spell to an hour, for 24 more writes on every calm day.

**Test.** `TestOpenAStrangersFirstDatagramNeedsNoRoundTripAfterAPowerCutOfAll` in `internal/envelope` shows the cause, and is expected to fail.
