# 2421: a follower was silent after a restart at an earlier time

Status: fixed.

**Found by** a model checking its record of clients' requests. After a power cut of all, with clocks that came back an hour behind, `StatsAfter` passed over every answer for that hour. This was left of [2063](2063-followers-go-silent-or-spin.md).

**Cause.** The router tells that time went back by its history, and a power cut loses the last hours of that.

**Why not at the router.** Two histories look alike to it. In one it served id X, lost power, and came back earlier with nothing on its disk about X. In the other it lost power earlier, and a program waits for the coming id X, such as a revision's first. The first wants the next answer, and the manual promises the second a wait.
Writing every id to the flash would tell them apart, at 3,600 writes a day.

**Fix.** The Go package remembers the last 1,024 ids that its process was served. If `StatsAfter` is given one of them, and that epoch ends over half an epoch from now, time has gone back, and it returns the present answer. That needs nothing of the router, so it holds across a change of routers too.
Over plain HTTP a wait has always ended with the present answer, within an epoch. A client that takes its next id from each reply goes on.

**Not built.** A new call that takes the last answer would need no memory, but would leave every existing program silent.

**Test.** `TestAFollowerGoesOnWhenItsRouterRestartsAtAnEarlierTime` in `api` failed before. It replaces the expected failure, whose follower had never been served the id that it named, and so had to wait. With three real processes, a follower got no answer after the power cut before, and goes on now.

**Cost.** The first answer after such a restart can come an epoch late. A program that restarts too, and names an id from its own disk, waits as for a coming epoch: it should start from 0.
