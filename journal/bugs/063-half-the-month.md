# 063: a router that restarted daily kept half of its month

Status: fixed. What is left: a power cut can lose an hour of history, once the day's ration is spent.

The case that was found is fixed. A narrower one remains.

**Found by** a model measuring the history: 64 of 120 points after 32 simulated days.

**Cause.** The month is written once a day, and a restart lost the points since.

**Fix.** The month's last eight points, with the cuts and losses, go along in `state`. A new step of the month is a reason to write that, at the lowest urgency. At a start they are added to the daily file if they followed it, whose points are first put in their columns: a revision may have changed those.
A step that ended while the router was off now also counts as ended, or a router that is never on at such a moment would not write the daily file again.

**Test.** `TestTheMonthStaysWholeOnARouterThatKeepsCrashing` in `internal/history`: all 120 points with a crash every 1, 7, 24 or 36 hours. `TestARestartSoonAfterARevisionKeepsTheMonth` beside it. `TestAPointSinceTheDailyWriteOutlastsAPowerCut` in `internal/daemon/durability`.

**On the way.** Writing the whole month at each step was simpler, but is up to 880 KB a day and breaks the limit of one write.

**What remains.** Points since the daily write are lost in a restart if labels have spent the budget. A higher urgency would take the writes that the label needs.
`TestAStepOfTheMonthIsSavedAfterLabelsHaveSpentTheBudget` in `internal/saving` was expected to fail.

**Cost.** Four more writes of `state` a day, within its 22, and about 6 KB more in each for the reference mesh.

## Later

`history` is [a log](../flash-log.md) with a ration of its own, so counts and contacts take none of its writes: `TestTheMonthStaysWholeForFourWritesADayOnARouterThatKeepsCrashing`. Dozens of cuts a day can still delay a write by about an hour, and the status says so.

That stays for [the reason of 31](031-stale-count-on-disk.md). `TestOpenACutIsSavedAtOnceHoweverManyCameBefore` in `internal/saving` is expected to fail.

**A design that would remove rules,** by argument: write the history on the hour, with no ration and no urgency. Every power cut could then lose an hour, where now only one after dozens of cuts does. It was not built.
