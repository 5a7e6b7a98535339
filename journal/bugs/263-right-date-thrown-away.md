# 263: a value set before its router met the mesh does not age while the router is off
Status: open, as a limit: a value whose age nothing proves is in no answer until it is set again. A router that has had a date before is now covered, and nothing is left to try for the rest.

**Found by** a model testing the fix of [184](184-stale-clock-dates-record.md). 3d43e06 has it too. A value was set with a right clock and no link. The router lay off for over `max_age`, then joined, and the value counted. It does so for at most one `max_age` more.

**Cause.** The router cannot tell that its clock was right. One that is set up with a clock a month stale, unplugged and plugged in at once has the same disk and reads the same clocks as one that was right and lay off for a month.

**Tried.** Believing the date was bug 184. Believing it only against the router's own clock at the next start was [264](264-stale-date-still-final.md). Both drop fresh values that 3d43e06 counted, after an ordinary setup on a bench, so [the rule](../ages-of-values.md) sides with those. Doubting the value was built, and gave one router a veto ([324](324-unknown-age-withholds-means.md)).
Asking the kernel whether NTP has set the clock would be real evidence, and was not built: the Debian unit's filter leaves out the clock calls, and the test machine's kernel says no although its clock is right.

**Fixed for less than `max_age` off.** The swarm's seed 1500000410485 showed that form: the value counted for too long by the time off. The lone router's date is now saved as a bound. If it adds at most `max_age`, the value counts until that date expires it, and is then unsure until its uptime does. So it is not unsure on arrival, and a daily measurement usually replaces it first. A date that adds more is taken for a stale clock, as before.
That costs a lone router one write, and a small mesh its figures for that field over as long as the router was off, or its clock stale, if nobody sets the value again.

**Tests.** `TestALoneRoutersDateBoundsAShortTimeOff`. `TestAValueThatNoMeshHasDatedAgesWhileItsRouterIsOff` plays both routers, and was expected to fail for this one. The reproduction still shows it.

**Fix.** A lone router's clock dates nothing, so after a reboot the value is [missing, and the status says why](../ages-of-values.md#the-rule). A value that is set on a bench must be set again. The test is `TestAValueWhoseAgeIsUnknownIsMissingAndTheStatusSaysWhy`.

**What the node cannot tell.** A lone router's clock reads T at the write, and after a reboot its mesh says T plus five minutes. Either the clock was right, or it was a month ahead and the router lay off for a month. The disk, the clocks and the packets are the same, and promise 3 forbids counting the second value.
A router that has met its mesh before does know more: a new value is no older than the record's last date, plus the uptime since. It now counts by that bound after a boot without any peer or date, and the status says so once the bound expires it. That costs about 60 bytes in the record, and no write. It does not help on a bench, and the simulator does not model it.
`TestAValueThatIsSetInABootWithoutPeersCountsAfterTheNext` counted three values of four on real processes before, and the random lives play the bound.
`TestOpenAFreshValueCountsAfterARebootWhateverClockDatedIt` in `mesh` is expected to fail, for this bug and for 911.

**Tried and left out: the kernel's flag** that a time service keeps the clock ([patch](../patches/a-synchronised-clock-dates-alone.patch)). A lone router with that flag dates its value as three clocks would.

| Five real routers, one set up alone and then rebooted | Without the patch | With it |
| --- | --- | --- |
| Its time service was right | The fresh value is missing | It counts |
| Its time service was 75 s ahead, and `max_age` is 60 s | Missing | **It counts at 92 s** |

The flag only repeats one server's word, so the two histories above remain, with that server in the clock's place. One bad clock would then give every router a wrong figure, where now its value is missing, stays on disk and is named by the status. Where the mesh's clocks agree with the flag it is used, which ends [911](911-status-misstates-an-age.md).

## Designs that would remove rules

None was built. Each chooses one of the two histories above for the user.

| Design | Removes | Why not |
| --- | --- | --- |
| An undated value is as old as its router's running time | The unknown age, its status lines and the bound from the last date | A month in a drawer counts as nothing: a wrong figure in place of a missing one |
| A write to a field with a `max_age` is refused until the mesh has a date | Every undated value, so nothing that was confirmed goes missing | `--record` at a first start, and a feeder behind a cut, would fail where they work today. Stored undated values would still need their rules |
| No value with a `max_age` outlasts a reboot | Dates, runs and the stopwatch | It turns this bug into the rule, and a power cut empties the mesh's fields |

A [live field](../../docs/live.md) has no such history, since it is measured afresh after a boot.
