# 119: a boot with an unset clock erased columns or points of the saved month
Status: fixed. What is left is a limit: points that a clock ahead by under a month has dated keep their steps when the true time comes.

**Found by** a model testing the disk. One answer in 1970 cost a full month its newest point. And since no revision had begun by 1970, that answer came with the first questions, and the month lost every column that a revision had added.

**Cause.** A full series dropped the point farthest from the new one. New questions deleted whatever they did not ask.

**Fix.** A series drops its oldest point, which would have been the next to go whatever the time, and holds three spare points from before its period. Columns that are no longer asked are kept and saved, but not served, so they also outlast a revision made in error.

The same mistake had a third form. A clock that boots a week behind, as OpenWrt's may, landed in a step that was over, and the small count of a booting mesh replaced that step's point. Only the newest step, or the one that this run began last, now takes another point.

**Tests.** `TestABootWithAWrongClockAndOldQuestionsLeavesAFullMonthAlone` (unset, years ahead, a week behind, before the month) and `TestWhatIsNoLongerAskedIsSavedButNotServed`. Both reproductions pass on real processes. The case that reboots all routers had to wait for a real date: it took the revision's return for that, and a revision now stays in force in 1970.

**Rejected.** Keeping no history before 2025. A mesh that never gets the time would have none, and a clock that is set but wrong would do the same harm.

**Cost.** After a revision that removes fields, a point can be up to twice as large. A wrong clock that lasts over 12 hours takes the oldest point every 6 hours, as the true time would.

**That loses nothing.** Those points are out of the month by then. `TestAClockThatStaysWrongForDaysCostsTheMonthOnlyThoseDays` compares with a router that was off instead, for five wrong clocks and spells of up to 20 days. It passed with no change.

**The limit,** which that test found. Points are dated ten days ahead, the router restarts, and its clock then runs up to them. Either the first clock was ahead, and the points should give way, or it was right, the router was off, and the second is behind. The second is this bug's third form. `TestOpenPointsOfAClockThatWasAheadGiveWayWhenTheirTimeComes` is expected to fail.
