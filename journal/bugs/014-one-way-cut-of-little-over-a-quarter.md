# 014: a router behind a short one-way cut is counted, or serves the other side's answer

Status: open, tried.

**Found by** a model tracing the swarm ([verdict](../verdict.md)).

**Cause.** The first slot of a one-way cut seems shared, so one slot may be all that shows it. If the cut began just before an epoch's end and a blackout hid that slot's mark, the router fetched the other side's result after the heal.

**Fix.** For that form: a router that was not counted refuses a result if it strayed in the last slot that the result knows of. [With a pause](143-one-way-cut-with-a-pause.md) it is fixed too.

**Test.** `TestCase/one-way-cut-with-a-blackout`: 45 of 300 seeds wrong before, and none after. It was not run on real processes.

**Cost.** None on the real day, with [16](016-joiners-hide-a-one-way-cut.md): 99.75% answered among 25 routers and 99.97% among 200, before and after.

**Left.** When seven of 400 are not heard for 0.29 E, an epoch that begins in the cut counts one of them in 2 of 10 seeds. That was not traced. `TestOpenWrongAnswer/14-` in `internal/lab/sim`, expected to fail.
