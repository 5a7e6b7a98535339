# 007: a router on a slow line was left out when its mixer died

Status: fixed.

**Found by** a model playing stress days ([left-out](../left-out.md)).

**Rate.** It no longer shows: 0 of 200 drawn timings, and 0 of 300 seeds of the test's scenario.

**Fix.** It was mended before `3d43e06`, or these draws miss it: that release passes them too, so the test was never seen to fail. Early doubts are the likely mend.

**Test.** `TestCase/mixer-of-a-slow-line-dies`.
