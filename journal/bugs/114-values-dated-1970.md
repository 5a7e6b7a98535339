# 114: values set before the time was known were dated 1970, and dropped out of every answer
Status: fixed.

**Found by** a model testing the operator's tools, and by one following a deployment. Three routers started before NTP had answered. Once it had, values that were seconds old counted as missing. One founder with an unset clock did the same to joiners whose clocks were right.

**Cause.** A date was taken from mesh time as soon as the router had a link, and never revised. The mirror image had not been reported: after a power cut, a mesh that ran in 1970 dropped every value with a true date, as lying too far ahead.

**Fix.** A value ages by the process's uptime, and its date is derived: see [the ages of values](../ages-of-values.md). What 3d43e06 misdated must be set again: reviving it was [bug 185](185-upgrade-revives-expired.md).

**Tests.** `TestValuesSetBeforeTheTimeIsKnownGetTheirDates` in the daemon, and `TestAValueAgesFromItsWriteWhateverTheClockDoes`. Both reproductions pass on real processes.

**Rejected.** Withholding the date until the year is plausible, and stamping it then. That is bug 115 again for as long as NTP takes, and does nothing for a clock that is set but a year out.

**Cost.** One more write of the record when the time arrives or leaps, and one when a value expires.

**What is left.** While no router knows the date, nobody knows how long the power was off. A value then counts by the age that it is known to have reached.

**Since then** [the rule has changed](../ages-of-values.md#the-rule): after a reboot, a value that no dates prove fresh is missing, and the status says why.
