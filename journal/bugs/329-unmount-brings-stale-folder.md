# 329: a node whose disk dropped out started again from the folder beneath

Status: fixed.

**Found by** a model testing the fixes of the data folder and the outages. A late mount had left files there. The first record and a retired key came back.

**Cause.** The fix of [314](314-late-mount.md) took any other folder at the path for the later one.

**Fix.** It does so only while the locked folder is still where it was, and so merely covered. After an unmount the node goes on from memory and refuses changes, until that folder is back or it is restarted.

**Test.** The second half of `TestAFolderThatIsMountedLateIsReadAndNotOverwritten`, which now makes a real mount.

**Cost.** Nothing measurable.
