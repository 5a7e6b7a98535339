# 2744: after one boot on stale clocks, a label did not age without power

Status: fixed where some router has a time service that says so. Otherwise it is open, and errs toward `partition`.

**Found by** a model testing the fix of [2640](2640-fall-on-stale-clocks-ends-at-the-next-boot.md), which caused it, on real processes. The clocks were stale at one boot and right at the next. Much later three crashed, all were off for 30 hours, and five still said `partition`.

**Cause.** Only a leap under running routers, or a gap of a day, cleared `Stale`.

**Fix.** A router whose time service bears out mesh time tells the pass, and that clears it.

**Left.** Without that word, clocks that were set during a short power cut look like clocks that are still slow, and a longer one. The second history is 2640, so the next gaps age nothing, up to and including one of a day.

**Tests.** The third form of `TestADayWithoutPowerEndsAFallOnClocksThatWereSeenToBeSet` in `labeltest` failed before. `TestADayWithoutPowerEndsAFallOnClocksThatWereSetUnseen` is expected to fail.
