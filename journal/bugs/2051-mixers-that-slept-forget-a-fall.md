# 2051: mixers that had slept through a fall went on from their old memory

Status: fixed.

**Found by** a model running the swarm, in `swarm:7171000968`, and traced by another. It has been seen only in the simulator. The counts were 197, 144, 142 and 194, and all said `whole` of the last.

**Cause.** On a side of 64 or more, nobody handed in a recent memory, since the mixers were taken to have it. One pass's mixers were paused, missed two ids, and were then the only mixers again.

**Fix.** Every router hands in its memory, at any size. That deletes a rule.

**Tried.** Handing in only a labeled memory mends that seed. On paper it misses mixers that slept through growth, or through the end of a label.

**Test.** `TestMixersThatSleptGoOnFromTheSidesMemory` in `sim`. Before, none of its 172 routers said `partition`.

**Cost.** About 15 bytes in a hand-in, and more under a label. These runs have the fix of 2050 too:

| Same seeds | Before | After |
| --- | --- | --- |
| The real day at 2,000 routers, 6 seeds from 2280000: bytes a second, and answered | 195, 99.99% | 194, 99.99% |
| 1,053 scenarios from 9000022810000: wrong ones, and answered | 0, 96.1% | 0, 96.1% |
| 165 from 2000022810000 | 1, 78.1% | the same one, 78.1% |
| 158 from 1000022810000 | 0, 84.6% | 0, 84.8% |

Neither bug showed in those seeds, so they tell only the cost. The wrong one, `swarm:2000022810104`, is a count and no label.
