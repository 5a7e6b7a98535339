# 2340: the first router up is told that it is behind NAT

Status: open, not traced.

**Found by** a model testing real processes at `b1624841`.

After all routers had stopped, the status of the first to start said that it was behind NAT. It was not.

**Test.** None.
