# 2287: an outage stays dated by a slow clock if the router has rebooted since

Status: fixed where only the process has restarted, or peers have kept the wrong time until the router is back, and mostly where three have run on. Open after other reboots.

**Known from** [771](771-clock-step-in-outage.md). An outage begins while the clocks are an hour slow. The router reboots, and the clocks are set. `/v1/losses` dates the outage an hour early.

**Cause.** A saved time is not moved when the clocks are set, since it may have been right.

**No rule in one router can mend it after a reboot.** Right clocks that stood still through a power cut of an hour give the same disk, the same time at the boot and the same leap. There the saved time is right.
Moving it was the first fix of 771, and `TestSettingTheClocksLeavesTheTimesFromBeforeAPowerCut` plays that history.

**Fix, within one boot.** The history's file names the boot, and dates it by the mesh time of its points. The uptime then shows any leap since, even one while the process was down. That costs about 80 bytes in the file.
On real processes an outage was dated an hour early before, on the restarted router and on a peer, and is now right to 2 s. `TestSettingTheClocksMovesATimeThatAnEarlierProcessOfTheBootHasSaved` has both orders.

That test, run without the fix, dates the cut an hour early in both orders.

**Fix, after a reboot.** The file also names the run of mesh time that it was written in. If the router joins peers on that same run, its saved times are by their clocks, and a leap moves them.
On real processes one of five rebooted in an outage. Before, it dated the outage an hour early, and so did a peer that had asked it. Now both are right. `TestSettingTheClocksMovesATimeFromBeforeARebootIfPeersHaveKeptThatTime` fails without it.

**Fix, after a power cut of all.** A loss whose date a leap ahead has spared is marked `undated`: either the router lacks that many answers, or the date is early. So is a cut, unless a time service had borne out its start. A date of 1970 is surely wrong, so it moves to the latest time that it can have, and is `undated` too.
`TestAnOutageThatAWrongClockHasDatedIsExactOrSaysSo` plays 500 random histories. It and `TestAnOutageIsUndatedIfClocksThatWentOnFromTheirOldTimeAreSet` fail without these.

**Fix, if the clocks are set while the router is off.** The file also has a reading of the [stopwatch](../ages-of-values.md#the-stopwatch), which then shows the leap as the uptime does within a boot. A difference that drift can explain moves nothing.
On real processes that router listed the outage twice, once an hour early. It now lists it once, right to 2 s, in 12 runs of 12.
The first form failed in two runs of eight, when an answer came before three peers' replies. The history now leaves out such an answer, for up to an epoch, if a leap is waiting for its witnesses.
`TestACutFollowsALeapThatItsRouterMissedOnceThatIsWitnessed` in `daemon` and `TestSettingTheClocksMovesASavedTimeIfPeersHaveMeasuredTheTimeOff` in `internal/history` show it.
A model testing it still saw the early date in one reboot of four, and in four of eight beside `b1624841`. A stopwatch of over 24 epochs takes three replies to adopt, and the history does not wait for that. The daemon's test has that as an expected failure.

**Left.** A stale date itself stays early, and a cut that has ended does not say so, if all lose power, which the argument above covers. Or the clocks are set while the router is off, and fewer than three peers run on. Its list of losses then [takes a peer's date](2745-wrong-date-of-a-loss-spreads.md), and the cut in its own history stays early.

**Test.** `TestSettingTheClocksMovesATimeThatWasSavedByThemBeforeAReboot` in `internal/history` is expected to fail.
