# 068: the audit's judge did not end in 25 minutes

Status: open, tried.

**Found by** a model running the audit ([audit](../audit.md)).

**Rate.** Once: `real-day` under seed 77310562, at `af7121b`. No router is affected.

**Cause.** Unknown. A made-up epoch of 700 routers, 150 of them with blackouts, is judged in 0.3 s. It takes 3 s if the answer omits a sure router, so wrong answers may multiply the work.
The judge did end on a real `real-day` at `c59a958`, under seed 90417733.

**Test.** None. It needs that run's record, which real processes do not repeat.
