# 4050: among seats, scattered clocks kept leaping

Status: fixed.

**Found by** a model that read the clock's tests.

**Cause.** A time was left for the median of the clocks if under a quarter as many lay beyond it as beyond that. Many founders settle on a time with 12% to 26% of the clocks beyond it, just at that threshold.
Every router keeps polling, so some poll put the time over it by chance, however late. Then either all followed, or the few that had leapt came back.

**Fix.** A time is left only if it is the outermost in every poll. Among 100 clocks spread over a year or an hour, 13 of 20 seeds leapt in epochs 6 to 36, and none does now.

**Cost.** With no majority of clocks, mesh time may stay as far out as their tenth percentile.

**Test.** `TestManyFoundersComeToOneTime` allowed two late leaps a router in 10 epochs, and now allows none in 30.
