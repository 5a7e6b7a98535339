# 1681: behind a queue, a piece makes no link to another that has answered it

Status: fixed. On a minority it cost an answer ([1584](1584-a-pair-misses-its-minority.md)), and on a majority it could lead to [1680](1680-a-majority-leaves-out-a-late-pair.md).

**Found by** the model that mended 1584. Its pair got four replies that named another winner, all while `Congested`, which forbids a link to another side.
The rule for a router that lacks links did not act either, since links that were dead still counted as good.

**Fix,** measured against `31385035`. A congested router that hears at most one link takes any peer with another winner, unless it is swamped.

The measure is the last slot after the cut with a router in company under a third winner. The two scenarios of 1584 were played with 2,000 routers, `turn` 16 and `machine:9` cut off.

| | Before | With the patch |
| --- | --- | --- |
| Mean of 14 runs that chose the rule, seeds 51000-51006 | 3.3 | 2.8 |
| Mean of 10 new runs, 51010-51014 | 3.0 | 3.0 |
| Worst of those | 4 | 6 |
| Answered in 94 swarm scenarios of up to 300 routers from 5100000, none wrong | 84.9% | 84.7% |

Slots before the third count as 2. Lifting the ban only for such routers, within the rule for another side, gave 2.9 on the first seeds.
With the patch and 1584's fix, the bad day with a random cut answered 97.0% as before, at 229 bytes a second against 238.

**Cost.** One more rule, which gained nothing on those new seeds. It was left out at first for that. It is in because a late pair can be a wrong count, and it costs nothing that we can measure.

**Test.** `TestBehindAQueueADanglingRouterJoinsOneOtherPiece`.
