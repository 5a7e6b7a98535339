# 873: a router passed doubts on to a mixer that had given it no receipt

Status: fixed.

**Found by** a model running `bridge-with-a-broken-mixer` after the hand-in was rewritten: 7 of 200 seeds were wrong, and none of 60 before. In the one that we traced, 41 were served for 81.

**Cause.** The only router between two groups had its record taken by its mixer's executors in one group. It still sent the other group's doubts and canvasses to that mixer, which was in no pass, and did not speak for strays. We did not find which part of the rewrite had made that commoner.

**Fix.** It sends them to the mixer whose receipt it goes by. None of those 200 seeds is then wrong or overlooks a router.

**Test.** `TestCase/bridge-with-a-broken-mixer`, whose first seed was wrong.
