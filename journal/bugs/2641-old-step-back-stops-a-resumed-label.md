# 2641: after an old step back of the clocks, a label that began at a boot does not age without power

Status: open, not tried. It errs toward `partition`, and is what is left of [2460](2400-label-from-wrong-clocks-ends-at-the-next-boot.md).

**Found by** a model testing the last fixes, on real processes, in both of two runs. Eight routers that were a minute fast got the time. A later power cut took three for good. After 25 more hours without power the five still said `partition`, and `since` had moved by a day.

**Cause,** by reading. `Ahead` stays for good after one step back, so `aged` ignores the gap for every later label that begins at a boot.

**Test.** `TestOpenADayWithoutPowerEndsAFallThatBeganAtABootThoughTheClocksWereOnceSetBack` in `labeltest` is the expected failure.
