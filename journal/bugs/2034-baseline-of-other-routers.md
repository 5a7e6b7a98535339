# 2034: a useless classifier was better than its baseline

Status: fixed.

**Found by** a model testing the commands. After four of ten routers had restarted, a model that always guesses the largest class scored 100% against 60%.

**Cause.** The accuracy is of the routers that have tested the model, and the baseline was of all. A router that has just started is only in the second.

**Fix.** The baseline's bounds now hold the largest class's share among the tested, whichever routers are untested. If that is wider than 3 points it is refused, and `better_than_baseline` is not set.
Mixing the baseline's own outcomes would be exact, but changes the entry and the half, so that routers of two releases could not count each other.

**Test.** `TestTheBaselineIsOfTheRoutersTested` in `tally`.

**Cost.** No baseline for one answer after more than about 5% of the routers have started. On the simulated real day at 1,000 routers, about 1% were untested. It was served in 10 answers of 10, to about ±1 point.
