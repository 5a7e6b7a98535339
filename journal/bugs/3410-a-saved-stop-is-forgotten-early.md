# 3410: a stop from the disk was forgotten once the clocks were set, and its question came back

Status: fixed. It is a form of [2064](2064-stop-does-nothing.md).

**Found by** two models, testing the clients and checking a record of requests, each on real processes. Under clocks two days behind, a question of 24 hours was stopped while one router of four was cut off. The other three restarted, and their clocks were set. When the cut healed 15 minutes later, all four ran the question again.

**Cause.** A saved stop had only a date. A leap moves a running question, but cannot move that date, since a new process cannot tell whether the leap corrects its own boot or the mesh's time. So the stop lasted only for its 15 minutes of grace.

**Fix.** A stop is saved with the time that its question had left, and the next process keeps it for that much uptime, whatever the clocks say.

**Test.** `TestAStopFromTheDiskLastsAsLongAsItsQuestionThoughTheClocksAreSet` in `agenda`, with two restarts. The first tester's case no longer shows on real processes.

**Cost.** Each stop in `accepted` has one more field. After a restart it is kept for up to a day longer than needed. A leap no longer causes a write.
