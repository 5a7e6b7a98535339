# 625: a leave came off a size from before a power cut, which had lacked the router

Status: fixed. Open: the polite leave of a late booter with an older disk may be labeled.

**Found by** a model running the label's swarm, in `swarm:9000040001430`: 1 of 2,792 scenarios. There `usual_count` was one too low, but it can hide a label. One of ten is written off. After a power cut another stays away. The first comes by and leaves politely, and 8 of 9 say `whole`.

**Cause.** A router that boots late after a gap was always taken to have been there before it.

**Fix.** That is no longer assumed if its disk is a minority's or another mesh's, or is older than some size and a router has gone since it was written. A memory keeps the last date at which one went, though another took its place.

**Test.** `TestALateBootersLeaveComesOffNoSizeThatLackedIt` in `internal/protocol/labeltest`, and `TestAReplacedRoutersVisitAfterAPowerCutEndsNoLabel` with five forms. Two of those were shown, and seen mended, on real processes.

**On the way.**

- Asking for a disk that is no older than the size is simpler. It labeled the plain leave of a router whose writes had run out, in `TestTheFirstRouterUpOverridesNoLaterDisk`.
- The first fix asked only whether the mesh had shrunk, and missed a router that was replaced one for one.
- The second judged each size by itself. A model testing it replaced a router during a power cut, so that an earlier size had it, and its leave came off the later one too.

**Cost.** Up to eight bytes in the memory of a side of up to 400. The polite leave of a late booter with an older disk may be labeled, for up to the hours of a shortfall.
`TestALateBootersPoliteStopKeepsTheMeshWholeThoughItsDiskIsOld` in `labeltest` is expected to fail. That disk, and the side's, are the same as if it had been the router that was replaced, whose leave must not come off.
