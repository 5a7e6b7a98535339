# 763: The tests' meshes starved each other at each pass

Status: fixed. What is left: on a loaded machine 5 runs of 20 still failed, so CI runs these tests alone.

**Found** by a model that ran two copies of `cmd/tidepool` beside other packages on four cores. Ids were refused, most often in `TestRecordedPacketsAreWorthless`, and routers said that they were overloaded.

**Cause.** Some 20 meshes had epochs of exactly 4 s, so all began each pass in the same instant. A mixer whose first copy is not confirmed within five hops, here 50 ms, is strained, and one of two is enough to refuse the id.
Traces of refused passes had such delays at the start, and then no candidate. That test's two routers also talk through a tap in the test's own busy process.

**Fix.** Each mesh has an epoch of its own, 2 to 64 ms under 4 s, as in the audit. Under about the same load 5 of 20 runs then failed, where 11 of 20 had. Three of the five were the test with the tap, which now runs by itself, for 18 s more.

These tests still want every id answered and no `overloaded`, so they fail on a machine that keeps their routers waiting for tens of milliseconds.

**A wrong guess.** Jitter alone does not do it. In the simulator, meshes of two to four lost none of 3,600 ids to frequent pauses of up to half a hop on average, and none to one pause of three hops. One of six costs the id only at the pass's start.
