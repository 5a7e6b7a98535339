# 371: a dead region is listed as back if the mesh grew elsewhere unseen

Status: fixed.

**Found by** a model testing the mend of [772](772-two-outages-joined-across-own-cut.md), on real processes. While the observer was cut off, a region's loss was accepted, as many joined elsewhere, and another outage began. The first outage then had no `still_missing`. `3d43e06` passes this script.

**Cause.** A later label with the same usual count is taken to show a return.

**Fix.** None. Without that rule `TestLossesStateOnlyWhatHappened` fails at its first seed, since a region that returned and failed again is then one long outage. That is far the commoner history, so the rule stays.

**Test.** `TestALaterLabelAfterGrowthElsewhereShowsNoReturn` in `history`, expected to fail.

**Cost.** None.

## Later

The list now [states only counts](../losses-without-causes.md). Only a region's own count shows its return. The tests above gave way to the case of this number in `TestLosses`.
