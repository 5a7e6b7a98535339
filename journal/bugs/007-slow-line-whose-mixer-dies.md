# 007: a router on a slow line was left out when its mixer died

Status: fixed.

**Found by** a model playing stress days ([left-out](../left-out.md)).

**Rate.** It no longer shows: 0 of 200 drawn timings, and 0 of 300 seeds of the test's scenario.

**Fix.** It was mended before `3d43e06`. Early doubts are the likely mend, though the test passes 20 seeds without them.

**Test.** `TestCase/mixer-of-a-slow-line-dies`, with 200 seeds. At `21eb0294`, which recorded the bug, its scenario is wrong in 2 of 60.
