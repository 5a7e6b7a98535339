# 2301: three wrong answers on overloaded machines

Status: open, not traced.

**Found by** models that [recorded real processes](../last-check.md#at-356fb1f) at `53b04de` and `356fb1f`.

Once each:

- Two connected routers behind NAT were left out of one id (promise 1).
- A router whose outgoing packets were cut off for 0.28 E was counted (promise 1).
- A router just back from a one-way cut served the other side's answer (promise 5b).

None came again in later tries, and those runs kept no record of stalls. The second is like [1622](1622-a-queue-hides-a-one-way-cut.md) and [1623](1623-late-pass-outlasts-a-one-way-cut.md), which are fixed, but nothing shows that it had their cause.

**Test.** None.
