# 2325: an overlooked router fails no run

Status: open, not tried.

**Found by** a model that listed what the project's own records admit.

The simulator [lists](../overlooked.md) a connected router that a result neither counts nor doubts, but the run passes. `TestWhenTheOpenRoutersPauseNearlyAllRunsOverlookNobody`, the one test that reads that list, allows one seed in 16. [2303](2303-results-that-overlook-a-router.md) has the leads.

**Test.** None.
