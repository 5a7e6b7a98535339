# 920: three routers are left out in a wave of reboots on saturated cores

Status: open as a lead. It is probably a blur, a queue on the router's own machine, but that was not shown for these three.

**Found by** a model in [the recorded check](../recorded-check.md), at fe2799a: `outages` with seed 92020, 1,000 processes on three cores, a 28 s epoch, 1% loss, half behind a firewall.

**How it shows.** A quarter of the routers were killed and restarted over two epochs. 996 routers then served a count of 896 to 898, labeled `partition`, where 900 had run through the epoch. The next id also lacked one router in each of the same three regions.
Routers 839, 898 and 900, of those regions, refused with "this node was cut off during the epoch". None had been restarted, paused or cut off in those epochs. The wave also lost three ids, two of them running.

**Evidence for starvation.** The cores were 40% busy on average, and 94% to 99% for six seconds that lie in both epochs. Thirteen HTTP calls in that time took 0.9 to 2.7 s, and E/30 is 0.93 s. None of the three was polled then.
The wave brought four such bursts. The crash of a tenth, the cut and the heal before it lost no id.

**Not known.** Why a wave more than doubles the need for CPU for seconds, and why these three were not doubted.

**Repeated** once as `wave`, at 5c5109e on six cores: nobody was left out, and no id was lost. The commit and the victims differed too.

**Test.** None.
