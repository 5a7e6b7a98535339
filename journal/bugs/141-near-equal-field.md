# 141: a field of nearly equal values had other figures refused

Status: fixed.

**Found by** a model testing the core. Sixteen routers with no fault each held a Unix time from the same ten seconds. The uplink's variance, its histogram and the model's counts were refused in most epochs.

**Cause.** The square of 1.8e9 has a last place of 512, so the sums of such values often describe a variance below 0. They then travel raw. The count travelled with 12 bits and the raw sums with 52, so the half that was given had a mean that was off by up to 2^-13 of itself: days, for values within seconds. Mass was conserved, so no answer was wrong. But each exchange made a new residual, and one bound serves a whole class of figures.

**Fix.** A raw half takes the same share of each sum as rounding left of the count. Both cells of a correlated pair travel raw whenever their products do.

**Test.** `TestNearlyEqualValuesSpoilNoOtherFigure` in `internal/tally`: 60 draws of centre and spread, with a breakdown and a correlation.

**On the way.** 41 of the 60 draws failed before. Scaling the sums, which was all that the first case needed, left 18. In those the nearly equal field was correlated with an ordinary one, whose rounded mean, times the other's large mean, went into the covariance. With both changes none fails.

**Cost.** About 11 bytes more in a half, for each pair with a raw cell. Other meshes send the same number of bytes.
