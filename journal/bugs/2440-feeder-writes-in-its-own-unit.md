# 2440: the feeder wrote Mbit/s into a field of another unit

Status: fixed.

**Found by** a model testing the operator's tools. After a revision gave `uplink_mbps` the unit kbit/s, the packaged feeder set it again, and lines of 20 Mbit/s were served as 20.4 kbit/s. A `loss` in % was 100 times off.

**Cause.** A number is in the unit that its field has when it is set, and the feeder looked at that only for `uptime`.

**Fix.** It reads the field's unit after each measurement, and converts. If it does not know the unit, or the field is not yet in force, it makes the field missing and fails. It leaves alone `uptime_hours` and `uptime_days` in other units.

**Not chosen.** Failing only when the unit has changed since the last run needs a file on the flash, and is wrong on a router that joins later.

**Test.** `TestFeederWritesInTheUnitOfTheField` in `packaging`, also on BusyBox.

**Cost.** A mesh that names Mbit/s in another language gets no uplink until a revision spells it in one of the known ways.
