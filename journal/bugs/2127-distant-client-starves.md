# 2127: a distant client never got its turn to write

Status: fixed. The fix of 2004 caused it, and it was in no release.

**Found by** a model testing the fixes of disks and writes. A command 300 ms away gave up, beside a program that wrote four times a second.

**Cause.** A ticket held its place for 200 ms, and was void once a later write had begun.

**Fix.** A client that came too late gets a ticket that is held for twice as long as it took, up to 4 s.

**Test.** `TestADistantClientGetsItsTurnBesideAFrequentWriter` in `api`.

**Cost.** Other writes wait that long for it.
