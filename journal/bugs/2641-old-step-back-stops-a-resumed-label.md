# 2641: after an old step back of the clocks, a label that began at a boot does not age without power

Status: fixed. It erred toward `partition`, and was what was left of [2460](2400-label-from-wrong-clocks-ends-at-the-next-boot.md).

**Found by** a model testing the last fixes, on real processes, in both of two runs. Eight routers that were a minute fast got the time. A later power cut took three for good. After 25 more hours without power the five still said `partition`, and `since` had moved by a day.

**Cause.** `Ahead` stays for good after one step back, so `aged` ignored the gap for every later label that began at a boot.

**Fix.** That of [2640](2640-fall-on-stale-clocks-ends-at-the-next-boot.md). With that alone the test still failed: the disks kept a date of the fast clocks, so the next boot looked stale. A step back is now worth a write.

**Test.** `TestADayWithoutPowerEndsAFallOnClocksThatWereSeenToBeSet` in `labeltest`.
