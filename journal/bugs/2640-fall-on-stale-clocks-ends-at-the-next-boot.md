# 2640: a crash on stale clocks loses its label at the next boot

Status: open, not tried. A side says `whole` falsely. It is what is left of [2401](2400-label-from-wrong-clocks-ends-at-the-next-boot.md).

**Found by** a model testing the last fixes, on real processes, in both of two runs. Eight routers with disks of 30 hours ago booted with clocks a minute or an hour before that date. Three crashed, and the power was cut. On right clocks the five said `whole`, about 20 s after the fall.

**Cause,** by reading. Unless a label began with the boot, `aged` shortens the gap only by as much as the clock was behind the disk. Shortening it further would worsen [2641](2641-old-step-back-stops-a-resumed-label.md).

**Test.** `TestOpenAFallOnStaleClocksOutlastsABootWithRightOnes` in `labeltest` is the expected failure.
