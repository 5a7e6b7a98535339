# 2640: a crash on stale clocks loses its label at the next boot

Status: fixed. A side said `whole` falsely. It was what was left of [2401](2400-label-from-wrong-clocks-ends-at-the-next-boot.md).

**Found by** a model testing the last fixes, on real processes, in both of two runs. Eight routers with disks of 30 hours ago booted with clocks a minute or an hour before that date. Three crashed, and the power was cut. On right clocks the five said `whole`, about 20 s after the fall.

**Cause.** `aged` guessed from `Ahead` and `Resumed` whether the clocks had been wrong. But dates are also ahead after fast clocks were set right, and a fall can begin long after the boot.

**Fix.** The memory holds the fact. `Stale` is set when a side boots with a time before its disks' last answer, and no gap ages a stale memory. It is cleared when the time leaps up to the dates under running routers, or once a gap of over 24 hours has been passed over.

| Option | Outcome |
| --- | --- |
| No time without power ages a label | Not built. It is bug 2460: a day without power would end no fall |
| `Stale` until a leap is seen | Not built. After one boot on stale clocks and one on right ones, no later gap would ever count |

**Test.** `TestAFallOnStaleClocksOutlastsABootWithRightOnes` in `labeltest`, whose four forms failed before.

**Cost.** Two bytes in a stale memory, and one write when the clocks are set. Fast clocks that are first set right during a power cut look stale, so the next day without power ends no fall. That errs toward `partition`, for at most 24 hours.
