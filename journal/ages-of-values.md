# The ages of values

`max_age` needs an age, and the record held a date. A date is only as good as the clock at the write and the clock at the pass, and home routers boot without either (bugs [114](bugs/114-values-dated-1970.md) and [115](bugs/115-values-dated-late.md)).

`meshtime.Known` is the one test of whether a time is a date: mesh time that no clock has set runs from 1970, and never reaches 2025.

Two rounds of fixes went case by case, and each broke a case that had worked. Now **a value counts until evidence shows it too old, and is unsure from the start only where mesh time has gone back or leapt.**

| Evidence | What it is worth |
| --- | --- |
| The system's uptime, in the boot of the write | The exact age, across restarts of the program too. No clock is asked |
| The uptimes that were saved since | A proved least age. No clock makes a value younger |
| Two dates on mesh time | The age, with the time spent off, unless that is less than is proved. It is asked anew each time, so a wrong time does harm only while it lasts |
| A time that no clock has set | Nothing |
| A date on a time that had gone back | Once that is put right, only the most that the age can be |
| The clock of a router that has yet to meet its mesh | Only the most that the age can be, and nothing if that adds over `max_age`. A founder is its own mesh |
| A present time that only one clock has shown | Only the most that the age can be, unless the date's run lasts or the mesh is one router ([364](bugs/364-lone-clock-ahead-drops-value.md)) |
| None | The time adds nothing |

A value gets its date in the first boot in which the mesh has one. During that boot it follows from the age, and moves with each leap. After it, it is evidence and never changes. So are up to four that leaps replaced, since a leap may be to a wrong time ([281](bugs/281-wrong-time-overwrites-right-date.md)): the age lies between those that they give and that are not under the proved one. A return to a former time drops those since.

The disk gets the age when a value expires, at a polite stop, four times in a `max_age`, and after a start each time that the uptime doubles, from a 64th of `max_age` on. After 16 such writes for one record there is one in 12 hours.

`TestAgesHoldThroughRandomLives` plays writes, links, restarts, reboots, power cuts and right, wrong and unset clocks against the true age. The age must be exact in the boot of the write, at least the running time less a bounded loss for each crash, within its bounds unless the present time or all of its dates were wrong, bugs 188, 263 and 300 aside, and in no doubt unless the time has gone back. The test also caught a slip in the first draft: a date that was on disk but not in memory was lost at a leap to 1970.

| Option | Why not |
| --- | --- |
| Shift the dates at each leap | It must tell dates of this process from those of the disk anyway, and every holder of a date needs the hook |
| Drop a value of unknown age | After a power cut every measured field would read 0 routers until NTP answers. That is what 3d43e06 did, and it was right by chance for those that had expired |
| Doubt the whole record | The count would be refused too, just when the members want it |
| Doubt every age that nothing has measured | Built, and was bug [324](bugs/324-unknown-age-withholds-means.md). Exempting lone routers left [334](bugs/334-stale-first-boot-vetoes-means.md) to 336 |
| Compare two readings of an unset time | Built and taken out. Such a time begins again at each power cut, so the result can be too high as well as too low |
| Leave out the kernel's boot id, as no help across a reboot | Built first. But upgrades and changes of options restart the program far more often. Bugs [184](bugs/184-stale-clock-dates-record.md) to [187](bugs/187-unset-boot-resets-age.md) were all in what one process hands to the next |
| Take the time off from a lone router's clock | Built second, and was bug [264](bugs/264-stale-date-still-final.md) |
| Let an age only grow | One spell of a mesh time that is ahead would expire every value for good |

## Runs of mesh time

One router's clocks cannot tell time without power from a change of the time. Its peers can, if any of them ran on. A *run* is a stretch in which some router has kept one mesh time without a leap. It goes by the second at which it began, and peers on one time take the earliest. Each full reply names the run, and the latest one that was left by a leap ahead, with the leap's size. A date is saved with its run.

| The last date's run | The age |
| --- | --- |
| Still lasts | By that date alone |
| Has ended | Up to that by the first date ([300](bugs/300-time-ahead-hides-time-off.md)) |
| Was left by a leap ahead | Also less by up to that leap ([420](bugs/420-stale-time-misjudges-ages.md)) |

A date that only one or two clocks gave raises no such upper bound among three or more ([640](bugs/640-fast-founder-vetoes-means.md)). With right clocks a value has one date and nothing leaps, so no power cut causes a doubt. The random lives name no runs; the simulator's scenarios with dates play them.

## Unsure values

An entry has a bit for each value with a `max_age`. Each table that such a value can reach has a twin, which takes it if the bit is set. The twins are mixed and sealed like the rest. A count's interval then runs up by its twin's. Those of a mean, a variance and a correlation widen by the most that any subset of the twin's values could move them, which follows from their number, mean and variance.

A mere count of unsure values would have been less to carry. But it must allow each the field's whole range and every bin, so one of them would refuse the mean of millions.

An empty twin costs one bit for a table of counts, and two for a cell of moments. Twins that hold values can double a half, and a mixer's vectors always take up to twice the memory. Questions without a `max_age` have none.

**What is left** is time without power that nothing has measured, and that no fault of the mesh's time shows: bugs [188](bugs/188-undated-value-sleeps-fresh.md), [263](bugs/263-right-date-thrown-away.md), [300](bugs/300-time-ahead-hides-time-off.md) and [420](bugs/420-stale-time-misjudges-ages.md).
