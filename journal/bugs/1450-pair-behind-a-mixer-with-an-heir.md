# 1450: a mixer got an heir, and the two mixers behind it were left out

Status: fixed, by the fix of [1083](1083-three-overlooked-routers.md). Its wider form is [1451](1451-site-that-nobody-watches.md).

**Found by** the model that worked on bridges, in swarm seed 2000003100122 at `05dba313`. All 45 routers serve an exact count of 32.

**Cause,** from a trace of that run. Two of nine mixers, with 13 records, can talk only with each other and with a third, the *go-between*. Each has two executors. The go-between learns of the first candidate late and stays out, and one of the other six inherits from it.
The pair cannot reach the heir, so their lines are never bequeathed. The six mix again, and agree exactly on their own 16 records and the estate's 16. The pair reports open lines of 12 and 7 tolerances, which no sketch brings over.
Nobody watched families so small, and the canvass saw one circle, since all had one token.

**By construction.** A go-between of a pair and a core of seven loses touch before its pledge. Of 30 seeds from 38000, 10 serve a wrong count at `05dba313`, and none with the fix of 1083: the go-between now names the pair to its executors, who report an infinite term.

**Test.** `TestTheOnlyMixerBetweenTwoGroupsFails` in `mixing`.
