# 003: a router whose line was poor just before the epoch is left out

Status: a stated limit.

**Found by** a model tracing the swarm ([verdict](../verdict.md)). It was the cause of three of the six wrong counts traced at `f2d43e0`, among them `swarm:7171800385`.

**Cause.** A blackout that reaches E/30 into an epoch must be out. A line that is poor until E/12 into it must be in. Both ask in vain, and doubting both would doubt about one router in 700 on an ordinary day.

**Fix, in part.** A poor line lets a packet through now and then. The router answers that with 12 echoes, which come back after a blackout and not over a faint line. If the line was faint or slow as the history began, and has worked since, its silence in the first four slots is a doubt.

| Among 12 routers, until E/14 into an epoch | Wrong seeds before | After |
| --- | --- | --- |
| Four lines lose 90% for 0.57 E | 32 of 100 | 1 of 100 |
| The same for E/4 | 10 of 100 | 1 of 100 |
| Four lose 70% and are slow | 11 of 100 | 0 of 100 |
| One loses 90% for E/4 | 12 of 200 | 0 of 200 |
| One loses 98% for E/4 | 86 of 100 | 17 of 100 |

**Left.** If no packet gets through, the two histories are the same to every router, and only doubting each such blackout would mend it. At 90%, one router began its test just as the loss ended, and in the other seed the lossy routers had put a winner of their own in office.

**Wrong guesses.**

- Testing only a router that is alone left ten seeds in 100 that [overlooked](../overlooked.md) one: lossy routers keep each other company.
- A one-way cut fails the test too ([bug 337](337-outbound-cut-refuses-all.md)).
- Testing every fourth slot hid that a line was still faint well into the epoch, where it is in a blur. `lines-turn-lossy` then answered 85% for 90%.

**Test.** Three cases with `poor-line` in their names, and `TestCase/silent-line-before-the-epoch`.

**Cost.** The id is refused where it was wrong, and often where it was right by luck. On the real day at 3,000 routers, the rule applied to 4 of 225,000 hand-ins.
Together with acknowledged doubts, but before bug 441, the real day at 40 s answered 99.55% for 99.88% among 200 routers (920 ids), and 99.98% as before among 900 (345 ids), for 1% more bytes. The two were not measured apart.

**Since then** a poor spell that reaches into an epoch is timed in full, so such a router is in a blur. The test of echoes is deleted.

A line that recovers just before an epoch is in no blur, and this limit does not cover it. That is [3440](3440-a-line-recovers-just-before-an-epoch.md).

**Expected failure.** `TestOpenRunningRoutersAreCounted/3` in `mixing`. The two histories: a line loses 98% from before the epoch until E/14 into it, and by chance lets nothing through; or it is down for that time. Every router gets the same packets. Doubting both would doubt each blackout, and one flapping line would withhold a small mesh's answer, against promise 6.
