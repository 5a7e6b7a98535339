# 292: one router's blackout cost a thousand routers an id

Status: fixed.

**Found by** CI: `TestScenario/real-day` answered 88.9%. It came with the [last word](../wary-passes.md#the-last-word), and was never released.

**Cause.** A router on a slow, lossy line was dark from 0.90 to 1.008 epochs, which is a blur. Only silence since the pass's start was measured, and that fell just short of E/30. The router got no receipt afterwards, and gave a full doubt. That one doubt was over a tolerance in both further attempts.

**Fix.** A slot without a packet counts as silence too, if it holds eight rounds of the pass, and 16 requests for a mixer have had no reply. The router still hands in, and its doubt stands where the missing would explain the silence.

**Tests.** `TestABlackoutFromBeforeThePassLeavesOnlyASilentDoubt` in `internal/protocol/handin`, and that scenario. It was not run on real processes.

**Gain and cost.** Neither shows on new seeds: 42 of the real day at 1,000 routers, from 5000, answer 98.9% with none wrong, with the fix or without. So this cause is rare, and the ordinary day's other refusals (bug 41) remain. The scenario's floor allows none in its nine ids, so a redraw can still turn it red.
