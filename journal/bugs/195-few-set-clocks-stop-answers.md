# 195: with a few right clocks and the rest unset, answers stopped or were wrong
Status: fixed.

**Found by** a model testing the core of 3d43e06. Of 30 routers in 1970, 8 got the time, and no id was answered. With 6, a count of 29 was served.

**Cause.** A router leapt when its small sample happened to hold mostly set clocks, and its peers' median took it back.

**Fix.** That of [120](120-minority-of-fast-clocks.md), unchanged: two clocks that agree outweigh any number of routers without one.

**Test.** `TestCase/few-clocks-are-set`, which answered nothing under the old rule. The reproduction passes on real processes.
