# 345: a disk that came back as another device was never used again

Status: fixed.

**Found by** a model testing the operator's tools. Every change was refused until a restart, so the router's values expired. 3d43e06 took them.

**Cause.** The fix of [329](329-unmount-brings-stale-folder.md) took no other folder once its own had been unmounted.

**Fix.** It takes one on another device if as many mounts lead to the path as at the start. What lies beneath has fewer.

**Test.** `TestADiskThatReturnsAsAnotherDeviceIsTakenUp` in `internal/store`.

**On the way.** I first meant to know the disk by its token. But whoever moves the folder to a stick leaves the same token beneath it.

**Cost.** Nothing measurable.
