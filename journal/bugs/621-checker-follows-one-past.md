# 621: the checker held `since` and `usual_count` to one of several pasts

Status: fixed.

**Found by** a model tracing bug 36 in `swarm:9000005000011`. Both wrong scenarios among 2,097 new ones of the label's swarm had the same cause: `swarm:9000030000956` and `swarm:9000030001995`.

**Cause.** A side may go on from any of several answers, as when its disks differ or a router brings another. The checker kept only the one that bound it least. That is right for `whole`, but another past may have a later `since`, or a lower size later on. The two agreed at first, so nothing was marked as borrowed, and the side was convicted when a fall ended.

**Fix.** It also keeps the other pasts that the side may follow, for as long as each fits every answer. The label may end by any of them. That came to light when a case was redrawn: the side fell from a disk of 12 and was back at 10, where the checker followed one of 13.

**Test.** The cases `since-amid-overlapping-cuts` and `checker-either-disk-after-a-power-cut` in `internal/lab/sim`. The first has no wrong seed in 300. `TestALabelMayFollowAnyPastThatTheDisksMayHoldButNoOther` in `internal/lab/check` shows that the checker still convicts a `whole`, a `since` and a `usual_count` that no past allows.

**On the way.** The first guess was that a borrowed `since` lost its mark while a later fall fitted it. Keeping the mark changed nothing.

**Cost.** None.
