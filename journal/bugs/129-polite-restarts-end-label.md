# 129: polite restarts, or a visitor, made a cut side whole

Status: fixed.

**Found by** a model checking clients' records under faults. Ten were cut into 8 and 2. One of the 8 was restarted twice, and they said `whole`. A router that no answer had counted did the same to 9 of 10 by leaving.

**Cause.** A leave was only a number, taken off the recent most for good.

**Fix.** A goodbye names its router and the answers that had it. It comes off just those sizes, until that router is back: see [the design](../label-by-names.md).

**Test.** `leaves_test.go` in `internal/protocol/labeltest`, and `TestLeavesHideNoShortfallAndCauseNone` in `internal/protocol/scope`, which compares with a model that knows every name. The finder's script passes on real processes.

**On the way.** Five versions that looked right hid a shortfall; the design lists them.

**Cost.** On the real day at 48 s, all of that design together: 1,128 B/s for 1,088 at 25 routers (16 seeds of 60 epochs), 489 for 479 at 200 (8 of 20), and 221 for 221 at 1,000 (3 of 8). Answered share and age were the same. A router that crashed, came back and then leaves politely brings back the label for what is left of its crash's hour, since it looks like a visitor.
