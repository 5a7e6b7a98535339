# 068: the audit's judge did not end in 25 minutes

Status: open, not tried.

**Found by** a model running the audit ([audit](../audit.md)).

**Rate.** Once: `real-day` under seed 77310562, at `af7121b`. No router is affected.

**Cause.** Not looked into.

**Test.** None. It needs that run's record, which real processes do not repeat.
