# The ages of values

`max_age` needs an age, and the record held a date. A date is only as good as the clock at the write and the clock at the pass, and home routers boot without either (bugs [114](bugs/114-values-dated-1970.md) and [115](bugs/115-values-dated-late.md)).

`meshtime.Known` is the one test of whether a time is a date: mesh time that no clock has set runs from 1970, and never reaches 2025.

Two rounds of fixes went case by case, and each broke a case that had worked. Now there is one rule: **a value counts until evidence shows it too old.**

| Evidence | What it is worth |
| --- | --- |
| The system's uptime, in the boot of the write | The exact age, across restarts of the program too. No clock is asked |
| The uptimes that were saved since | A proved least age. No clock makes a value younger |
| Two dates on mesh time | The age, with the time spent off, unless that is less than is proved. It is asked anew each time, so a wrong time does harm only while it lasts |
| Two readings of a mesh time that no clock has set | A least age, since that time may have begun again |
| The clock of a router that has yet to meet its mesh | Nothing that is saved. A founder is its own mesh |
| None | The time adds nothing |

A value gets its date, and likewise its *mark* on an unset time, in the first boot in which the mesh has such a time. During that boot it follows from the age, and moves with each leap. After it, it is evidence and never changes. So are up to four that leaps replaced, since a leap may be to a wrong time ([281](bugs/281-wrong-time-overwrites-right-date.md)): the age is the least that any of them gives and that is not under the proved one. A return to a former time drops those since.

The disk gets the age when a value expires, at a polite stop, four times in a `max_age`, and after a start each time that the uptime doubles, from a 64th of `max_age` on. After 16 such writes for one record there is one in 12 hours.

`TestAgesHoldThroughRandomLives` plays writes, links, restarts, reboots, power cuts and right, wrong and unset clocks against the true age. The age must be exact in the boot of the write, at least the running time less a bounded loss for each crash, never too high unless the time was wrong, and no further off than in 3d43e06 wherever that compared two readings of one time, bug 300 aside. The code before broke one of these in 2,205 of 3,000 lives, and this breaks none. The test also caught a slip in the first draft: a date that was on disk but not in memory was lost at a leap to 1970.

| Option | Why not |
| --- | --- |
| Shift the dates at each leap | It must tell dates of this process from those of the disk anyway, and every holder of a date needs the hook |
| Drop a value of unknown age | After a power cut every measured field would read 0 routers until NTP answers. That is what 3d43e06 did, and it was right by chance for those that had expired |
| Refuse while an age is unknown | A doubt covers a whole record, so the count would be refused too, just when the members want it |
| Leave out the kernel's boot id, as no help across a reboot | Built first. But upgrades and changes of options restart the program far more often. Bugs [184](bugs/184-stale-clock-dates-record.md) to [187](bugs/187-unset-boot-resets-age.md) were all in what one process hands to the next |
| Take the time off from a lone router's clock | Built second, and was bug [264](bugs/264-stale-date-still-final.md) |
| Let an age only grow | One spell of a mesh time that is ahead would expire every value for good |

**What is left** is time without power that nothing has measured: bugs [188](bugs/188-undated-value-sleeps-fresh.md), [210](bugs/210-age-unknown-without-a-date.md), [263](bugs/263-right-date-thrown-away.md) and [300](bugs/300-time-ahead-hides-time-off.md). And a value that only a wrong mesh time has dated keeps that date if the router reboots before the time is put right.
