# 300: a mesh time that was ahead can hide as much time without power
Status: open, tried.

**Found by** the model that fixed [281](281-wrong-time-overwrites-right-date.md), of which this is the rest. Mesh time is ahead during the boot in which a value is dated, and the router is later off for at least as long as it was ahead. The value is then too young by that much, and counts for at most one `max_age` more.

**Cause.** A right time that leaps a month ahead, followed by a month off, reads on every clock like a stale time that is set, followed by a quick reboot.

**Tried.** Believing the first date, as 3d43e06 did, is right here and drops the second router's fresh value. Believing the last was bug 281. [The rule](../ages-of-values.md) sides with the fresh value. A spell that begins after the write and ends before the reboot does no harm.

**Test.** `TestAValueAgesWhileItsRouterIsOffForAsLongAsTheTimeWasAhead` plays both routers, and is expected to fail for this one.
