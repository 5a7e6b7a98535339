# 300: a mesh time that was ahead hid as much time without power
Status: fixed.

**Found by** the model that fixed [281](281-wrong-time-overwrites-right-date.md), of which this was the rest. Mesh time was ahead during the boot in which a value was dated, and the router was later off for as long. The value counted for up to one `max_age` more.

**Cause.** A right time that leaps a month ahead, followed by a month off, reads on every clock like a stale time that is set, followed by a quick reboot. Believing the first date, as 3d43e06 did, drops the second router's fresh value. Believing the last was bug 281.

**Fix.** Neither is believed. The dates give the least and the greatest age, and a value whose `max_age` lies between them is [unsure](../ages-of-values.md).

**Test.** `TestAValueIsUnsureIfNothingHasMeasuredItsTimeOff`. `TestAgesHoldThroughRandomLives` no longer excuses it. On real processes only its mirror was played, the reproduction of 281.

**Cost.** In both histories a small mesh refuses that field until the value is set again. That includes 281's, where the guess had been right.
