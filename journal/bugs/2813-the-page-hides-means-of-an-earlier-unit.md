# 2813: the page had no way to show the means of an earlier unit

Status: fixed.

**Found by** a model testing the operator's tools. After an upgrade from `3d43e06` or `7d73c8b`, the page left out the month's earlier means.

**Cause.** Those releases kept no unit with a mean, and since [2263](2263-numbers-of-two-units.md) the chart has only means in the present unit.

**Fix.** Each earlier unit, or none, is a figure of its own on the page, as it is a column of `tidepool history`.

**Not built.** Giving such points the present unit at the upgrade would be 1,000 times off wherever a revision or an edit of the mesh file had changed it, and nothing on the disk rules that out.

**Test.** `TestPageDrawsTheMeansOfAnEarlierUnitApart` in `api`, in a browser, failed before.

**Cost.** Nothing.
