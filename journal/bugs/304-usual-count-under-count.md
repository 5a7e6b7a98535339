# 304: six routers said partition of a usual count of 1

Status: fixed. It was at first ruled no bug.

**Found by** a model testing the fixes on real processes. A founder answered 1. Six joined, and it died 0.3 epochs later, before any answer had them. The label stayed until an operator came. `3d43e06` does the same.

**Cause.** The side had lost all the routers that it ever counted, and new routers do not make up a half.

**Fix.** That rule is for new routers that stand in for ones which they have never met. Whoever has a lone router's memory has met that router, or one that has. So the six are short of 7, which fades as after any crash.

**Rejected on paper.** Saying `whole`: the founder may only be cut off.

**Test.** `TestAFounderThatDiesBeforeItsJoinersAreCountedIsOneRouterLost` in `labeltest`. On real processes they said `partition` of 1 before and of 7 after.

**Cost.** Routers that join after the founder's death and before the next answer are in that usual count too.
