# 625: a leave came off a size from before a power cut, which had lacked the router

Status: open, tried.

**Found by** a model running the label's swarm, in `swarm:9000040001430`: 1 of 2,792 scenarios. There `usual_count` was one too low, but it can hide a label. One of ten is written off. After a power cut another stays away. The first comes by and leaves politely, and 8 of 9 say `whole`.

**Cause.** A router that boots late after a gap was always taken to have been there before it.

**Mended for such a router.** That is no longer assumed if its disk is older than that size, and the mesh has shrunk since the disk was written.

**Test.** `TestALateBootersLeaveComesOffNoSizeThatLackedIt` in `internal/protocol/labeltest`.

**On the way.** Asking for a disk that is no older than the size is simpler and always safe. It labeled the plain leave of a router whose writes had run out, in `TestTheFirstRouterUpOverridesNoLaterDisk`.

**Left.** A router that was replaced one for one, so that the size never fell, has the same disk as one that stayed. If it visits such a side and leaves politely, it is still taken off. `TestAReplacedRoutersVisitAfterAPowerCutEndsNoLabel` is expected to fail.

**Cost.** The polite leave of a late booter with an older disk may be labeled, for up to the hours of a shortfall.
