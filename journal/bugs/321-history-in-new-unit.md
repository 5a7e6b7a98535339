# 321: the page's history gave old means in a revision's new unit

Status: fixed.

**Found by** a model testing the clients. 250 Mbit/s read as 250 Gbit/s.

**Cause.** Points kept no unit.

**Fix.** Each mean of the history has the `unit` that its field had. The page leaves out those in another, and says so. Points of earlier releases, and of a field without a unit, have none and are drawn.

**Test.** `TestAMeanKeepsTheUnitOfItsOwnQuestions` in `internal/history`.

**Cost.** About 2 KB of the saved month for each field with a unit.
