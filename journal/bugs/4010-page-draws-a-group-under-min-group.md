# 4010: the page drew a histogram of one or two routers

Status: fixed.

**Found by** a model that used the system as an operator would, on real processes.

**Cause.** Where a field declares no histogram, or a group's is hidden, the page draws a classifier's counts, which are kept for every class.

**Fix.** It draws them only if their lower bounds add up to `min_group`, so doubt hides a group too.

**Left.** The API still serves those counts, since predictions need them. That is the stated limit 2309.

**Test.** `TestPageDrawsNoHistogramOfAGroupUnderMinGroup`, in a browser.
