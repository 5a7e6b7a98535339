# 364: a lone router whose clock was an hour ahead reported a fresh value as missing

Status: fixed.

**Found by** a model running the swarm with dates. Seed 1500003090206, with `--max-nodes 50`, was the one wrong answer in 50,496 epochs. Its scenario showed it in 9 of 100 seeds. On real processes each of three forms showed it at the first try.

**Cause.** The system's, not the checker's. The mesh had dated the value. The router then rebooted during a cut, so its own clock became its mesh time, and the hour by which that was ahead read as an hour without power. A lone clock was no evidence for the date of a write ([264](264-stale-date-still-final.md)), but was still believed about the present. Routers with unset clocks that followed it dropped their values too.

**Fix.** A time that only one clock has shown gives the most that an age can be, and the disk and the uptime give the least. A value between the two is unsure. The date still decides if its [run of mesh time](../ages-of-values.md) lasts, and in a mesh of one, which will never have a second clock.

| Not built | Why |
| --- | --- |
| Doubt only while the router has no link | It misses one wrong clock among unset ones |
| Count the value | Wrong after a real hour without power |
| Ask for three clocks | A pair with right clocks would refuse the field after each long power cut |

Two or more clocks that are ahead alike, or that of a mesh of one, still read as time without power: that is [420](420-stale-time-misjudges-ages.md).

**Tests.** `TestOneClockAloneDropsNoValue` in `internal/mesh`, and the cases `lone-clock-an-hour-ahead` and `one-clock-ahead-among-unset` in `internal/lab/sim`. Real processes now refuse that field during the cut, and count the value after it. A pair with one clock ahead follows that one, and refuses until the value or the clock is set.

**Cost.** No bytes. 6,004 epochs of the swarm with dates, from seed 1500005100000, answered 85.25% before and 85.24% after. A side with a single set clock, all of which was off, refuses a field whose values expired meanwhile, where it used to count 0. So does such a side when a router brings an expired value from before that. It ends with a second clock, a new write, or once the value has run for its `max_age`.

**Since then** [the rule has changed](../ages-of-values.md#the-rule): after a reboot, a value that no dates prove fresh is missing, and the status says why.
