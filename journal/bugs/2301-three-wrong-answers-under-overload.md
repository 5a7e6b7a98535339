# 2301: three wrong answers on overloaded machines

Status: a cause of the second is fixed. The first may be [920](920-three-left-out-in-a-starved-reboot-wave.md), whose expected failure stands for it. The third has not shown again.

**Found by** models that [recorded real processes](../last-check.md#at-356fb1f) at `53b04de` and `356fb1f`.

Once each:

- Two connected routers behind NAT were left out of one id (promise 1).
- A router whose outgoing packets were cut off for 0.28 E was counted (promise 1).
- A router just back from a one-way cut served the other side's answer (promise 5b).

None came again in later tries, and those runs kept no record of stalls. The second is like [1622](1622-a-queue-hides-a-one-way-cut.md) and [1623](1623-late-pass-outlasts-a-one-way-cut.md), which are fixed, but nothing shows that it had their cause.

**Tried again,** in simulation only: 30 routers on five stalling machines, 30% behind NAT, with five one-way cuts of 0.28 to 0.36 E a run. None of 200 seeds was wrong, or overlooked a router. The first may have been [920](920-three-left-out-in-a-starved-reboot-wave.md).

**Found again** in 3 of 800 random scenarios of 12 to 40 routers. Each had two one-way cuts of just over E/4, with pauses, starvation or delay around them. All three counted a router across a cut that healed just after the epoch's end. `fdfe50d1` does so too. Nothing shows that the real run had this cause.

**Cause.** Only the epoch's last slot showed the cut. The router was alone in it, and its links denied having heard it. Behind a queue it had not noticed that in time to mark its own rank.
Its testimony adds such a mark, except where the router is itself the measure. But every router puts its own winner into the measure's last slot, so there it always seemed to be. It then handed in after the heal, with one unmarked stray slot.

**Fix.** A new winner in the last slot no longer passes for the measure, if that slot may hide a cut.

| 60 seeds of each | Wrong runs | Answered |
| --- | --- | --- |
| One of those scenarios | 30, then 0 | 56.4%, then 55.5% |
| Another | 13, then 0 | 64.4% both |

It was not played on real processes.

**Tests.** `TestALastSlotAloneIsMarkedIfLinksDenyHavingHeardTheRouter` in `presence`, and `one-way-cut-ends-with-the-epoch` in `sim`.

**A third search** played 900 random scenarios of 10 to 30 routers, most with some behind NAT. Over half of the routers were paused twice, or paused, starved or delayed up to four times, in a third of the scenarios around a one-way cut. None was wrong, or overlooked a router.
So the first and third sightings have no test of their own. Amid many stalls, a paused router that is missing is now [doubted](3020-a-few-stalls-silence-a-mesh-with-churn.md).
