# 305: new routers with disks of their own end a minority's label

Status: fixed.

**Found by** a model testing the last fixes of the protocol. Two of 14 were cut off. Three new routers, which had answered `whole` among themselves on a bench, were installed beside them, and all five said `whole`: 5 of 5 runs on real processes. `3d43e06` keeps the label.

**Cause.** The fix of bug 301 took any larger disk that was whole below the usual size for one that had accepted these losses. The fixes of 131 and 133 had the same flaw: a bench of half the size made its routers old, and one that ran during a power cut overrode the disks.

**Fix.** A memory says [which mesh it is of, and when that last shrank](../label-by-founding.md). A smaller size replaces a larger only if it is of the same mesh and has shrunk since. A router that was counted only in another mesh is new.

**Test.** `TestRoutersFromABenchEndNoMinoritysLabel` in `internal/protocol/labeltest` has eight forms, and `TestDisksFromWhenTheMeshWasSmallEndNoMinoritysLabel` another. The finder's script passes in both cases.

**On the way.** Asking only that the disk's past reach back before the label was rejected on paper: a bench may have run for longer. The vote still ignored the founding, which was bug [330](330-bench-outvotes-a-minority.md).

**Cost.** Two bytes in each memory, and one to three more once the mesh has shrunk. One write when a router changes meshes.
