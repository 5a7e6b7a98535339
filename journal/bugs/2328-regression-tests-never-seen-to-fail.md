# 2328: regression tests that may pass without their fixes

Status: open, not tried.

**Found by** a model that listed what the project's own records admit.

The tests of bugs 7, 8, 9 and 32 have never been seen to fail. Those of 609, 893, 1241, 1341, 1369 and 1453 rest on one seed, on a chance refusal, or on too few runs.

**Test.** None.
