# 2421: a follower is silent after a restart at an earlier time

Status: open, not tried. The router cannot mend it by itself; a call by which the follower says that it was served the id would.

**Found by** a model checking its record of clients' requests. After a power cut of all, with clocks that came back an hour behind, `StatsAfter` passed over every answer for that hour. This is what is left of [2063](2063-followers-go-silent-or-spin.md).

**Cause.** The router tells that time went back by its history, and a power cut loses the last hours of that.

**Why not at the router.** Two histories look alike to it. In one it served id X, lost power, and came back earlier with nothing on its disk about X. In the other it lost power earlier, and a program waits for the coming id X, such as a revision's first. The first wants the next answer, and the manual promises the second a wait.
Writing every id to the flash would tell them apart, at 3,600 writes a day.

**What would mend it.** The follower knows that it was served X. That needs a call of its own, or an end to waiting for coming epochs. The page and `stats --watch` are not affected, since they ask for the newest answer after each wait.

**Test.** `TestOpenAFollowerGoesOnWhenItsRouterRestartsAtAnEarlierTime` in `api` is the expected failure.
