# 2325: an overlooked router fails no run

Status: fixed.

**Found by** a model that listed what the project's own records admit.

The simulator [lists](../overlooked.md) a connected router that a result neither counts nor doubts, but the run passed. `TestWhenTheOpenRoutersPauseNearlyAllRunsOverlookNobody`, the one test that read that list, allowed one seed in 16. [2303](2303-results-that-overlook-a-router.md) has the leads.

**Fix.** Such a result fails a run, a seed of `--seeds` and a scenario of the swarm. That test allows none, and is now `TestWhenTheOpenRoutersPauseNoRunOverlooksARouter`. It failed at the next redraw, which showed the second half of 2303's cause.

**Test.** `TestARefusedResultShowsWhomItOverlooks` in `check`.
