# 210: after a reboot, a value may count past its `max_age` until the mesh has the date
Status: open, tried.

**Found by** the model that fixed [114](114-values-dated-1970.md), by reasoning. It needs a side on which no two routers have the time, as after a power cut of all and before NTP answers, and ends when they get it.

**Cause.** Nothing tells how long the router was off, or how long it ran after the record's last write.

**Tried.** 3d43e06 dropped every dated value then, which is wrong for nearly all. Now a value counts by the age that it is known to have reached, and an expiry is saved. That leaves those that expire during the outage or the wait for the time. [The ages of values](../ages-of-values.md) has the other options.

**Test.** `TestAValueExpiresOnTimeAfterABootWithoutTheDate`, expected to fail.
