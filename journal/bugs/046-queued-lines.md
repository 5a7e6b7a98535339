# 046: passes run out of time where a third of the lines queue

Status: open, tried.

**Found by** a model testing slow lines ([hand-in](../hand-in.md)).

**Rate.** With 35% of lines holding packets up to 600 ms and a 48 s epoch, 67% of 45 ids are answered at `50be07a`, and 73% at `3d43e06` under the same seeds.

**Cause.** A pass's steps are capped at E/120. A slower pace was tried earlier, and did worse.

**Tried.** In one trace 9 to 28% of a pass's mixers were on queued lines. A router excuses its own slowness if half of its links are slow.
[A patch](../patches/queued-lines-do-not-mix.patch) withdraws that excuse where even the quickest replies differ. Over eight seeds it cut the traffic from 414 to 321 B/s, but answered 74% against 75%.

**Short queues were worse, and are fixed.** Three of 15 slow swarm scenarios ([55](055-swarm-refusals.md)) had a third of their lines holding packets for only 200 ms. Such routers are able, so they mix, but the pass went by the median mixer's round trip.
Their offers timed out, they stayed out as idle or dropped out, and some mixer was left without an heir. All three attempts were over by 0.28 E, at the same pace. The mixers now go by the second slowest of nine, up to E/300.

| Change | 40 routers, 200 ms | 40, 600 ms | 200, 600 ms, E = 48 s |
| --- | --- | --- | --- |
| None | 45% | 46% | 78% |
| A late accept counts against being idle | 88% | 22% | 20% |
| The second slowest, without a limit | 99% | 65% | 63% |
| **The second slowest, up to E/300** | 99% | 54% | 78% |
| That, and late accepts | 100% | 68% | 43% |

Those are answered shares over 4 to 16 seeds. On 24 new seeds the first column went from 50% to 100%, and its traffic from 3,737 to 1,373 B/s; `3d43e06` answers 51%.
My first guess, to slow only the further attempts by the seal's own round trips, gained 8 points: the quick mixers swap mostly with each other. Very slow lines are better left to heirs, hence the limit.

**Cost.** The real day among 100 routers answers 98.7% for 98.5% of 114 seeds, and is 0.3 s older at the median. Among 900 it lost one id of 90, for none.

**Test.** `TestAnsweredShare/short-queues`. `TestOpenMissingAnswer/46-` in `internal/lab/sim`, expected to fail.
