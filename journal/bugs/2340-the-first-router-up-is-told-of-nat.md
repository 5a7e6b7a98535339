# 2340: the first router up is told that it is behind NAT

Status: fixed.

**Found by** a model testing real processes at `b1624841`.

After all routers had stopped, the status of the first to start said that it was behind NAT. It was not.

**Cause.** The status gave one reason for every router that had no proof that strangers can reach it. A router without a link cannot even ask for a check.

**Fix.** Until three checks have failed, or while the side has at most two routers, it says that this is not yet known.

**Test.** `TestARouterIsToldOfNATOnlyOnceChecksHaveFailed` in `protocol`.
