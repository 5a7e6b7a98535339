# 300: a mesh time that was ahead can hide as much time without power
Status: open, tried.

**Found by** the model that fixed [281](281-wrong-time-overwrites-right-date.md), of which this was the rest. Mesh time was ahead during the boot in which a value was dated, and the router was later off for as long. The value counted for up to one `max_age` more.

**Cause.** A right time that leaps a month ahead, followed by a month off, reads on every clock like a stale time that is set, followed by a quick reboot. Believing the first date, as 3d43e06 did, drops the second router's fresh value. Believing the last was bug 281.

**Tried.** The dates now give the least and the greatest age. On a side that has seen its time go back, a value whose `max_age` lies between them is [unsure](../ages-of-values.md). That covers a router whose mesh was put right while it was off.

**What is left** is a mesh that was all off for that long, so that no router saw the time go back. Doubting that too was built, and refused the means after ordinary stale first boots ([334](334-stale-first-boot-vetoes-means.md)).

**Tests.** `TestAValueIsUnsureIfNothingHasMeasuredItsTimeOff`. `TestAValueAgesWhileAllAreOffForAsLongAsTheTimeWasAhead` plays both histories, and is expected to fail. Not played on real processes.
