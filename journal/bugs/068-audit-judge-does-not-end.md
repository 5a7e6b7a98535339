# 068: the audit's judge did not end in 25 minutes

Status: fixed.

**Found by** a model running the audit ([audit](../audit.md)): `real-day` under seed 77310562, at `af7121b`. No router is affected.

**Cause.** A seed fixes the lines, so that history was rebuilt without processes, with right answers. Judging them took seconds. The time went into asking which answers were *owed*:
for each router, epoch and blackout in force, `makesMinority` went through 4,000 cuts for each of 700 routers. That is some 10¹¹ steps under either seed tried, so the machine's load decides how long it takes.
An earlier try had timed only the answers, and had only one epoch's cuts.

**The same elsewhere,** found by profiling real runs. The label's rules counted replaced routers and polite leaves afresh for each router that served an answer. `large-cuts` was stopped after 17 minutes of that, and `large-upgrade`, judged twice, took 18.

**Fix.** The cuts in force are picked out once, and both counts are kept for each pair of answers. No verdict changes. `large-cuts` is now judged in about a minute.

**Test.** `TestTheJudgeGetsThroughARealDaysCuts` in `audit`. The two counts have none but the full audit.
