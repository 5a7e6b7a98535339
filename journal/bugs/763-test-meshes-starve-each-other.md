# 763: The tests' meshes starved each other at each pass

Status: fixed. What is left: on a loaded machine 5 runs of 20 still failed, so CI runs these tests alone.

**Found** by a model that ran two copies of `cmd/tidepool` beside other packages on four cores. Ids were refused, most often in `TestRecordedPacketsAreWorthless`, and routers said that they were overloaded.

**Cause.** Some 20 meshes had epochs of exactly 4 s, so all began each pass in the same instant. A mixer whose first copy is not confirmed within five hops, here 50 ms, is strained, and one of two is enough to refuse the id.
Traces of refused passes had such delays at the start, and then no candidate. That test's two routers also talk through a tap in the test's own busy process.

**Fix.** Each mesh has an epoch of its own, 2 to 64 ms under 4 s, as in the audit. Under about the same load 5 of 20 runs then failed, where 11 of 20 had. Three of the five were the test with the tap, which now runs by itself, for 18 s more.

These tests still want every id answered and no `overloaded`, so they fail on a machine that keeps their routers waiting for tens of milliseconds.

**A wrong guess.** Jitter alone does not do it. In the simulator, meshes of two to four lost none of 3,600 ids to frequent pauses of up to half a hop on average, and none to one pause of three hops. One of six costs the id only at the pass's start.

## Excusing stalls: tried, and not taken

The tests want every id answered even while the machine keeps their routers waiting, which is not promised. A model built a witness: a thread on each core notes each sleep of 10 ms that takes over 40. Such a stall then excused a refusal or a low count in the ids that it touched.

| Injected stalls, on five shared cores | Without the witness | With it |
| --- | --- | --- |
| `cmd/tidepool`, up to 0.2 s every 5 to 8 s, one run | 8 tests failed, beside other packages | None, by itself |
| The demo, up to 0.9 s every 7 s | 3 runs of 4 failed | None of 3 |
| The audit, up to 2 s every 12 s | 4 of 4 | None of 2 |

[An independent reading](../replaced-tests.md#stalls-of-the-machine) found it looser. On a busy machine it excused 393 ids of 540, it cannot tell the routers' own load from the host's, and three tests passed though only their routers were paused.
A wrong test may be replaced only by one as strict, so the tests are as they were, and the work is [a patch](../patches/stalls-excuse-ids.patch). They still fail on a machine that stalls.

It did turn up [3320](3320-demo-convicts-a-blur.md) and [3321](3321-wider-date-of-a-loss-stays.md).
