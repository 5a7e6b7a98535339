# The ages of values

`max_age` needs an age, and the record held a date. A date is only as good as the clock at the write and the clock at the pass, and home routers boot without either (bugs [114](bugs/114-values-dated-1970.md) and [115](bugs/115-values-dated-late.md)).

`meshtime.Known` is the one test of whether a time is a date: mesh time that no clock has set runs from 1970, and never reaches 2025.

## The rule

**A value counts while something proves it no older than its `max_age`. Otherwise it is missing, and the status says why.**

The earlier rule, below, kept a least and a most age, and tried never to drop a fresh value. Where it had no most, it could only count the value (bugs [188](bugs/188-undated-value-sleeps-fresh.md) and [263](bugs/263-right-date-thrown-away.md)) or doubt it, which gave one router a veto. Missing has neither fault: the field's count shows it, and every figure is exact for the values that are in. Only the most is needed.

| Evidence | The most that the age can be |
| --- | --- |
| The boot of the write lasts | The uptime, exactly |
| Three peers have kept [the stopwatch](#the-stopwatch) since the age was last known | By that and then the uptime, exactly. It is no less than a date shows that a time service confirmed |
| That boot ended before a mesh dated the value | By the last date of the record before it, if that had one |
| Mesh time is unset, or earlier than the date plus the uptime since | Unknown, until the time comes |
| The date's run of mesh time lasts | By the date, exactly |
| The run has ended; one or two clocks gave the date, and there are now more | Unknown |
| The run has ended otherwise | By the earlier of its first and last dates (the last, if [a time service confirmed it](bugs/911-status-misstates-an-age.md)), plus any leap back that the peers remember of that run |

In a later boot the age is also no less than the uptime plus [the time off](bugs/3230-value-outlasts-max-age-after-a-set-back.md), if the date's run has shown that. After a power cut of all it is [presumed from the dates](bugs/3350-set-back-after-a-power-cut-of-all.md). Saving it takes one write.

The rule removed the twins in `tally`, the least age, the lone router's date, the look at the side's calendar, and all writes of the age but the one at expiry. Replies now name a leap back where they named one ahead, since only that makes a value look young.

| Option | Why not |
| --- | --- |
| Believe a date only while its run lasts | It would end [300](bugs/300-time-ahead-hides-time-off.md) and [420](bugs/420-stale-time-misjudges-ages.md) whole. But every power cut of all, and every reboot of a mesh of one, would empty the measured fields, with all clocks right |
| Drop the runs too | A value that was set on a stale time, which was then put right, would be lost at the next reboot, or 300 would return |
| Wait for a second clock before believing the present | A pair with one clock, and the first router of an upgrade, would lose their values |

**The judge.** The simulator tells the checker when a router's status calls its values missing. The checker believes that only after a reboot since the write, and only with a cause: a bad clock of its own, too few sound clocks on its side of the cuts, or a boot of under a quarter epoch. Answers must then be exact for the rest, and no report lets a value count past its `max_age`.

| Swarm with dates, from seed 1500008100000, up to 50 routers | Scenarios | Wrong | Answered |
| --- | --- | --- | --- |
| 612102d | 418 | 0 | 85.1% |
| This rule | 418 | 0 | 85.2% |

I expected more answers, since no field is refused for a doubt any more. The rate does not show it. The new case `off-while-the-time-is-put-back` was wrong in 20 of 20 seeds, and is now in none.

**The cost** is fresh values that go missing until they are set again: one that was set on a bench, or on a stale time that was put right after its router rebooted. After a power cut of all, fields with a `max_age` are [refused](bugs/210-age-unknown-without-a-date.md#the-field-is-refused) until the time comes. And since the age is no longer saved at each quarter, a stale time shows only if it is earlier than the record's last write.

**Assumed** is that most clocks of a side are not wrong alike across a power cut of all. Such clocks look exactly like another date.

## The stopwatch

No date can tell a router's own reboot from a long power cut of all, and runs of mesh time can look alike ([3066](bugs/3066-value-lost-when-clocks-are-set.md), [3231](bugs/3231-set-backs-while-a-router-is-off.md), [2287](bugs/2287-outage-dated-early-across-a-reboot.md)). So a mesh also keeps a stopwatch with a random name, which only uptimes drive.

| Rule | Why |
| --- | --- |
| Each full reply to a probe has its name, its reading, and the reading since which the sender has kept it | No packet is added, and no pass depends on it |
| A router starts one only if its peers have none, and the older prevails. Among those of under 24 epochs the lesser name does | A reboot brings no new name, and a site that boots behind a cut displaces none |
| Each follows the median of its peers, and gives its copy up if that is a slot away | One bad uptime moves nothing |
| The record and the history are saved with a reading. A span counts once three peers have each kept the stopwatch through all of it | The uptime of a saved virtual machine stands still |
| After its first 24 epochs a stopwatch is taken only from three peers | Else such a machine passes on a reading that is behind, under the right name. Without this rule 218 of 189,118 spans in random histories were wrong |
| The history's file carries it to the next process of the same boot | Upgrades restart all routers |

Where it proves nothing, the dates decide as before. `TestEverySpanThatIsMeasuredIsTrue` plays reboots, restarts, power cuts, cuts, slow replies and two uptimes that stand still. On 6,000 seeds, none of 3.8 million spans was off by a slot.

A site that boots behind a cut can still displace a stopwatch of under 24 epochs, which leaves the values to their dates.

**Assumed** is that no three uptimes stand still together, nor one in a stopwatch's first 24 epochs while all other routers then lose power. A value that no time service has dated could count for that much too long.

**Cost.** About 17 bytes in a full reply, and about 80 in the record for each value. A new stopwatch takes one write of a record that has a fresh value with a `max_age`, at most four in a row. It takes one of the history too, as does each boot. The simulator gives its nodes none, so its figures lack those bytes.

## The rule of 612102d

Two rounds of fixes went case by case, and each broke a case that had worked. The rule that followed, and that this part describes as it stood, was that a value counts until evidence shows it too old, and is unsure only where mesh time has gone back or leapt.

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

### Runs of mesh time

One router's clocks cannot tell time without power from a change of the time. Its peers can, if any of them ran on. A *run* is a stretch in which some router has kept one mesh time without a leap. It goes by the second at which it began, and peers on one time take the earliest. Each full reply names the run, and the latest one that was left by a leap ahead, with the leap's size. A date is saved with its run.

| The last date's run | The age |
| --- | --- |
| Still lasts | By that date alone |
| Has ended | Up to that by the first date ([300](bugs/300-time-ahead-hides-time-off.md)) |
| Was left by a leap ahead | Also less by up to that leap ([420](bugs/420-stale-time-misjudges-ages.md)) |

A date that only one or two clocks gave raises no such upper bound among three or more ([640](bugs/640-fast-founder-vetoes-means.md)). With right clocks a value has one date and nothing leaps, so no power cut causes a doubt. The random lives name no runs; the simulator's scenarios with dates play them.

### Unsure values

An entry has a bit for each value with a `max_age`. Each table that such a value can reach has a twin, which takes it if the bit is set. The twins are mixed and sealed like the rest. A count's interval then runs up by its twin's. Those of a mean, a variance and a correlation widen by the most that any subset of the twin's values could move them, which follows from their number, mean and variance.

A mere count of unsure values would have been less to carry. But it must allow each the field's whole range and every bin, so one of them would refuse the mean of millions.

An empty twin costs one bit for a table of counts, and two for a cell of moments. Twins that hold values can double a half, and a mixer's vectors always take up to twice the memory. Questions without a `max_age` have none.

**What it left** was time without power that nothing has measured, and that no fault of the mesh's time shows: bugs [188](bugs/188-undated-value-sleeps-fresh.md), [263](bugs/263-right-date-thrown-away.md), [300](bugs/300-time-ahead-hides-time-off.md) and [420](bugs/420-stale-time-misjudges-ages.md).
