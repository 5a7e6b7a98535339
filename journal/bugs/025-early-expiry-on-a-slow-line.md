# 025: on a slow line an answer expires more than E/30 early
Status: beyond fixing.

**Found by** the audit on real processes: 1.1 s early in a 16 s epoch. It shows only if the next answer is missing too, as a refusal.
A stall of the machine slows the votes likewise, so the audit meets it on clean lines too, up to E/20 early.

**Cause.** A router knows mesh time only to within half of its best round trip, and expires its answers by the latest time that this allows.

**Why it stays.** Two worlds give such a router the same packets: one with even delays, and one in which all of the delay is on the way back and its own clock is that much behind. To be on time in the first is to serve an expired answer in the second, which [once happened](../left-out.md).

A second model has read that argument, and accepts it for any router whose best round trip is over E/15: mesh time can then be anywhere in a span that long, so no moment is within E/30 of all of it. A stall of the machine is such a delay while it lasts, and what prompt votes have shown before is kept.

**Tried.** [A patch](../patches/own-clock-bounds-the-lag.patch) caps the allowance at E/40 while the router's own clock agrees with mesh time. That agreement is no evidence, since slow votes leave mesh time wherever the own clock put it. The test, which now plays both worlds, was on time in the first and 2.5 s late in the second.

**Test.** `TestARouterOnASlowLineExpiresItsAnswersOnTime`, expected to fail.
