# 920: three routers are left out in a wave of reboots on saturated cores

Status: under ties, like omissions were pauses, which the promises allow. Under the flood it was not measured.

**Found by** a model in [the recorded check](../recorded-check.md), at fe2799a: `outages` with seed 92020, 1,000 processes on three cores, a 28 s epoch, 1% loss, half behind a firewall.

**How it shows.** A quarter of the routers were killed and restarted over two epochs. 996 routers then served a count of 896 to 898, labeled `partition`, where 900 had run through the epoch. The next id also lacked one router in each of the same three regions.
Routers 839, 898 and 900, of those regions, refused with "this node was cut off during the epoch". None had been restarted, paused or cut off in those epochs. The wave also lost three ids, two of them running.

**Evidence for starvation.** The cores were 40% busy on average, and 94% to 99% for six seconds that lie in both epochs. Thirteen HTTP calls in that time took 0.9 to 2.7 s, and E/30 is 0.93 s. None of the three was polled then.
The wave brought four such bursts. The crash of a tenth, the cut and the heal before it lost no id.

**Not known.** Why a wave more than doubles the need for CPU for seconds, and why these three were not doubted.

**Repeated** once as `wave`, at 5c5109e on six cores: nobody was left out, and no id was lost. The commit and the victims differed too.

**Measured under ties,** with a build in which each process logged its stalls, the time that packets lay in its socket and its drops, and each mixer the names that it held or doubted. There were 600 processes on three cores, and one run of each row.

| Run | Cores busy | Ids under 99% answered | Left out of a served answer |
| --- | --- | --- | --- |
| 48 s epoch, a wave of reboots | 34% | 0 of 17 | Nobody |
| 12 s epoch, up to 60 busy loops a core, the wave | 69%, and over 95% a quarter of the time | 29 of 40 | 21 routers in four ids |

Of the 21, 20 had stood still for 0.38 s or more within that epoch, by their own watchdogs. The other left a packet unread for 0.36 s, so it was very likely paused too.
So the blur that applied was the pause, and not the queue: many of their queues stayed under E/30, which is 0.4 s.

**A gap in the lab.** Ties take E/48 of lateness for a pause, but the status counts a stall only above E/32, and the rig excuses only those. It can therefore convict a right answer.

**Test.** None: the recorder's judge knows no pause that it did not cause, and called these four ids wrong.
