# 291: one blackout costs a small mesh up to three answers if it has just lost many routers

Status: narrowed. In 3 of 100 runs of `sole-mixer-blacked-out` a calm id is still refused.

**Found by** a model tracing [290](290-old-loss-taken-for-fresh.md).

**Cause.** A pass doubted a router that had had a blackout, since a real fall [would explain its silence](../wary-passes.md): it might have asked only the dead.

**Fix.** In a small mesh the judge is mostly one of that router's links. If it asked the router four times in vain in that slot, on a good line and on the measure's side, the dead do not explain the silence, and the proof stands.

**Not tried.** Dating the fall by when the links fell silent. That would shorten the doubt, where this removes it.

| `sole-mixer-blacked-out`, 3,000 seeds from 20000 | Wrong | Slow to recover | Answered |
| --- | --- | --- | --- |
| `3d43e06` | 0 | 5 | 92.4% |
| Before | 0 | 17 | 90.2% |
| With the fixes of 41 and 45, 1,000 of those seeds | 0 | 3 | 90.4% |
| With this one too, all 3,000 | 0 | 6 | 91.7% |
| After last words began to be repeated, 700 seeds: without this fix | 0 | 4 | 90.0% |
| The same with it, as it is now | 0 | 2 | 91.8% |

`links-die` and `full-hubs`, for which the wary passes were made, give the same figures on 21 new seeds each. That and the swarm were played before the rule covered last words too.

**Test.** `TestAnsweredShare/blackout-after-a-fall` in `internal/lab/sim`: 89% answered, and 42% without the fix. It was not run on real processes.
It fell to 75% when last words began to be repeated, since the rule at first covered only hand-ins.

**Left.** A judge that was no link of the router still doubts it. **Cost.** No packet; 16 bytes of memory for each silent link and slot.

**What is left** shows in `TestOpenRefusalsAfterAFault/291-` in `internal/lab/sim`, expected to fail.
