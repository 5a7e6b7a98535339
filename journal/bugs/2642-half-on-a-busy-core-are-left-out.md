# 2642: with half of the routers on a busy core, exact counts lack some

Status: fixed where over three routers and a fifth have stalled. The threshold has since become a hundredth, in [920](920-three-left-out-in-a-starved-reboot-wave.md).

**Found by** a model testing the last fixes, on real processes. Twelve of 24 routers shared a core with bursts of busy loops, at a 6 s epoch. The others served exact counts of 15 to 23, in 9 ids of 36. `9c515681` did so in 8 of 27, and a run without the loops in none of 28.

**Cause.** The share that had stalled was taken among those that mix. Starved routers do not get to mix, so the healthy half saw under a fifth.

**Three more holes** showed in a constructed test, in which nearly every id was low. A hand-in said that its router had stalled only if that excused it. A mixer that had not stalled turned late records away, though they could have been counted. And after one low answer, the next were no longer short of it.

**Fix** (`mixing/many_stalled.go`). Routers are counted, in place of a share of mixers. A router tells its links of a stall, each hand-in carries the tags of its sender and those links, and the mixers collect up to 13 tags. Over 60 routers, only a sample's tags are collected.
Where many have stalled, late records are taken, and a mixer that finds one of them out leaves no bound, whatever the last count was.

| 12 of 24 real processes on a core with bursts of 400 busy loops; 6 s epoch, 36 ids | Too low | Refused |
| --- | --- | --- |
| `fdfe50d1` | 12, down to an exact 12 | 2 |
| The fix | 0 | 10 |

Later runs shared their cores with simulations too, so stalls may have passed E/4, which must put a router out. Their low ids were not traced.

| Low and refused ids | The fix | For comparison |
| --- | --- | --- |
| 7 of 24 on the busy core, 24 ids | 0 and 6 | |
| 12 of 24 and a crash, 24 ids | 0 and 17 | |
| The same, 26 ids | 1, an exact 17, and 14 | `fdfe50d1`: 5 and 10 |
| Half of the routers are `b1624841`, 24 ids | 1 and 13 | All of them: 3 and 14 |

**What failed.** Collecting only the senders of hand-ins was enough where all mix. With 12 mixers for 48 routers it left 15 ids of 72 low.

**Cost.** The low answers have become refusals, since a router that slept through a slot can seldom show that no long cut lay around it. With stalls of up to E/5 at a third or a half of the routers, about one id in seven is answered. `sick-machines`, in which about a fifth stall in each epoch, answers 37% for 73% (three seeds from 70000).
There are no more bytes until a router has stalled, and then up to 52 in a hand-in or an exchange.

**Test.** `TestRoutersOnABusyCoreAreCountedOrTheIDIsRefused` in `mixing`.
