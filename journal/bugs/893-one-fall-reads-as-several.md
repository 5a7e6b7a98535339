# 893: one fall was worded as several

Status: fixed.

**Found by** `TestPageFollowsARealMeshThroughAnOutage`, in a run in which the outage cost an id.

**Cause.** The label is then dated by the refused epoch, and the loss by the answer that showed it. The page and `stats` wanted the two times equal, and so said "short since" for "missing since".

**Fix.** It is one fall if the label's time lies between the loss's two answers.

**Tests.** `TestStatsWordsAFallThatCostAnIDAsOne` in `cli` and `TestPageWordsAFallThatCostAnIDAsOne` in `api`. Both fail without the fix.
