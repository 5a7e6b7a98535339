# The ages of values

`max_age` needs an age, and the record held a date. A date is only as good as the clock at the write and the clock at the pass, and home routers boot without either (bugs [114](bugs/114-values-dated-1970.md) and [115](bugs/115-values-dated-late.md)).

`meshtime.Known` is the one test of whether a time is a date: mesh time that no clock has set runs from 1970, and never reaches 2025.

| The value | Its age |
| --- | --- |
| Was set in this process | Uptime since the write. No leap touches it |
| Came from the disk with a date, and mesh time is a date | The difference |
| Was dated by an earlier program | The difference, whatever the time |
| Was dated before its process had met a peer | What the same clock has added since, then the uptime |
| Any other from the disk | The age saved with it, plus the system's uptime since. After a reboot that is a lower bound |

The disk gets the date as derived from the age, again whenever that moves. It gets the age when a value expires, so that a boot in 1970 does not revive it, at a polite stop, and four times in a `max_age`, so that reboots do not keep it young. After eight such writes for one record there is one in 12 hours.

| Option | Why not |
| --- | --- |
| Shift the dates at each leap | It must tell dates of this process from those of the disk anyway, and every holder of a date needs the hook |
| Drop a value of unknown age | After a power cut every measured field would read 0 routers until NTP answers. That is what 3d43e06 did |
| Refuse while an age is unknown | A doubt covers a whole record, so the count would be refused too, just when the members want it |
| Leave out the kernel's boot id, as no help across a reboot | Built first. But upgrades and changes of options restart the program far more often. Bugs [184](bugs/184-stale-clock-dates-record.md) to [187](bugs/187-unset-boot-resets-age.md) were all in what one process hands to the next |

**What is left.** A value that expired while its router was off, or that was near its end, counts too long while the whole side has no date. One that was set without a date and rebooted before it got one is too young by the time spent off, and by up to a quarter of its `max_age`. One that was dated by a wrong mesh time keeps that date if the router restarts before the time is put right.
