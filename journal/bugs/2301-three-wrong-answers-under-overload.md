# 2301: three wrong answers on overloaded machines

Status: open, not traced.

**Found by** models that [recorded real processes](../last-check.md#at-356fb1f) at `53b04de` and `356fb1f`.

Once each:

- Two connected routers behind NAT were left out of one id (promise 1).
- A router whose outgoing packets were cut off for 0.28 E was counted (promise 1).
- A router just back from a one-way cut served the other side's answer (promise 5b).

None came again in later tries, and those runs kept no record of stalls. The second is like [1622](1622-a-queue-hides-a-one-way-cut.md) and [1623](1623-late-pass-outlasts-a-one-way-cut.md), which are fixed, but nothing shows that it had their cause.

**Tried again,** in simulation only: 30 routers on five stalling machines, 30% behind NAT, with five one-way cuts of 0.28 to 0.36 E a run. None of 200 seeds was wrong, or overlooked a router. The first may have been [920](920-three-left-out-in-a-starved-reboot-wave.md).

**Test.** None shows it.
