# 008: a router that loses 58% was left out after a long blackout

Status: fixed.

**Found by** a model playing stress days ([hidden-cuts](../hidden-cuts.md)).

**Rate.** It no longer shows among 8 to 16 routers: 0 of 200 drawn timings, and 0 of 300 seeds of the test's scenario. Large meshes were not played.

**Fix.** It was mended before `3d43e06`, or these draws miss it: that release passes them too, so the test was never seen to fail.

**Test.** `TestCase/lossy-lines-after-a-blackout`.
