# 2124: `Leave` blamed a sound disk

Status: fixed. It was in no release.

**Found by** a model testing the fixes of disks and writes, at an epoch of 3 minutes.

**Cause.** A privacy change holds its reply until its epoch is over, and the node waited for every local call before it freed the folder.

**Fix.** The node waits only for the change that is at the disk. A local write has one more second, as over HTTP, and is then unknown.

**Test.** `TestALocalWriteWhoseReplyIsHeldEndsWithTheNodeAndKeepsNoFolder` in `daemon`.

**Cost.** None.
