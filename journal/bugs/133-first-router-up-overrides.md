# 133: the first router up overrode larger counts on other disks

Status: fixed.

**Found by** a model testing the operator's tools. The hub's writes had run out at a smaller count. It booted first, and 7 of 10 said `whole`.

**Cause.** Its fresh memory beat the others' older ones, and they took it while still joining.

**Fix.** A memory that goes on from a disk keeps the gap that it knows nothing of. A router keeps the memory that it booted with, and hands it in if that is of a larger side within the gap. The side then goes on from that.

**Test.** `TestTheFirstRouterUpOverridesNoLaterDisk` in `internal/protocol/labeltest`. The finder's script passes on real processes.

**On the way.** A vote does not help: routers that boot one by one never have a majority. Freezing the rank of a resumed memory would let a wiped hub beat a large side. Neither was built.

**Cost.** A few bytes in the memory while the gap is kept.
