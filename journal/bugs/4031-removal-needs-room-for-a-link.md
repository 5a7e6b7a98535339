# 4031: a removal could fail on a full flash

Status: fixed.

**Found by** a model that read the sources of OpenWrt and Linux.

**Cause.** The fix of [2106](2106-full-flash-loses-keep-list.md) took a hard link to need no room. JFFS2 and UBIFS reserve some, and `prerm` then refused just the step that frees flash.

**Fix.** If the link fails, it stops the node, deletes the program and tries again for 7 s. If that fails too it refuses, and says why: going on would let the next `sysupgrade` drop the data.

**A wrong guess.** The test first passed without the fix, since `prerm` deletes a mark beforehand, which gave tmpfs its inode.

**Left.** A program that is in the firmware's image frees nothing.

**Test.** `TestARemovalMakesRoomForItsLink`, on a tmpfs without a free inode. Neither JFFS2 nor UBIFS was run.
