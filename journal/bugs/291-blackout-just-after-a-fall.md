# 291: one blackout costs a small mesh up to three answers if it has just lost many routers

Status: open, not tried.

**Found by** a model tracing [290](290-old-loss-taken-for-fresh.md), which has the rates.

**Cause.** The 17 seeds were sorted by their passes' terms. In 12, a pass doubts a router that had a blackout, since a real fall [would explain its silence](../wary-passes.md). That is new since `3d43e06`, and the price of not leaving such a router out wrongly. It lasts longer than it must: a fall is dated by the first answer that shows it, again by the next, and again if the count passes under half meanwhile. In the other five, a side of under half waits to regroup or its mixers are strained. Three of those fail in `3d43e06` too.

**A lead.** Date the loss by when the mixers' links fell silent, so that refused ids age it too. It must be judged on `links-die` and `full-hubs`.

**Test.** `TestOpenABlackoutAfterAFallCostsLittle` in `internal/lab/sim`, expected to fail.
