# 2745: one router's early date of a loss spread to routers that had it right

Status: fixed.

**Found by** a model testing the list of losses, on real processes. The clocks were set by two hours while one router was off. Soon after its return, routers that had run throughout dated the outage two hours early.
So they did after the clocks went back, one router rebooted, and the clocks were put right.

| Cause | Fix |
| --- | --- |
| Of two accounts of a loss, the earlier date always won | If both began with the same readings, a router keeps its own date, unless that came from its disk and nothing ties it to the present clock. Then it takes the peer's |
| After a reboot, a saved time before the start of the run was taken for another clock's, though a leap had moved it into that run | The file lists the times that are unsure, and only those stay so |

**Tests.** `TestADateThatHasMissedALeapGivesWayAndDoesNotSpread` and `TestSettingTheClocksMovesATimeFromBeforeARebootIfPeersHaveKeptThatTime` in `internal/history` fail without the two. Both forms of the finder's script pass, on the router that was off too.

**Cost.** A few dates in the history's file, while an outage from before a power cut lasts.
