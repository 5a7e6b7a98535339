# 3304: writes that arrive microseconds apart change places

Status: fixed, but on a node whose wall clock has been set since its start. There, writes without a ticket keep their order only to within the slack, as before.

**Found by** a model that ran `TestWritesThatWaitedThroughAPauseAreAllAppliedInTheOrderOfTheirArrival` on busy cores. About 1 round in 350 left the wrong record, with no stall added. None of those writes had been confirmed before another was sent.

| Cause | Fix |
| --- | --- |
| The kernel's date for a write was held within what its coarse clock allowed. That was once 13 ms out, so all eight writes were dated by when they were read | The date stands alone while the wall clock has kept step with the monotonic one |
| Each date went to the monotonic clock by a reading of its own. In one trace a write whose date was right ran after two that came up to 25 µs later, which fits an interrupt within that reading | One reading serves for all |
| By reading only: a stall could use up a write's whole wait for earlier ones that were still unread | The wait has two halves |

No round of 2,800 then failed.

**Tests.** `TestArrivalsKeepTheOrderOfTheKernelsDates` and `TestAStallLeavesHalfOfAWritesWaitForEarlierOnes`.

**What is left is the usual case on OpenWrt,** whose clock is often set after the node has started.

| Weighed since, by argument | Why it was not built |
| --- | --- |
| Take the one reading anew when the clocks have parted, and drop the coarse clock's bounds | If the clock is set back while writes lie unread, they change places by as much as it moved |
| The same, with the bounds for writes that may be older than the reading | It would narrow the bug to the first writes after each setting. It removes no rule, and to be exact it needs a watcher of the clock |
| Always use the bounds, or never | One is this bug on every node, and the other is the first row |

The design that removes both paths is in [3414](3414-later-bytes-redate-a-write.md#designs-that-would-remove-rules).
