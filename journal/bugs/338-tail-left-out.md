# 338: routers three or more go-betweens away are left out of a whole answer

Status: fixed.

**Found by** a model trying to break the fix of [199](199-two-go-betweens.md), on real processes. Four routers joined 24 as a chain, each with paths only to its neighbours. A count of 26 to 27 was served for 28, with a wrong mean.

**Cause.** A hand-in is carried one hop, and a doubt was relayed one hop. Only the doubts nearest to the mesh arrived, and they refused the id only while the mesh was small.

**Wrong guess.** We took it for a regression, since `3d43e06` refused the finder's run. In the simulator that release is wrong in 7 of 8 seeds, and on real processes in 10 of 10 ids with a chain of 8 beside 60. The finder traced the higher rate among 28 to `9bae010`, which lists doubts.

**Fix.** No doubt or canvass ends with a router that has no mixer: it sends each on to all its links. After 16 it sends word of countless others, which stops the pass, so nothing need travel further than that.
The far end may be a circle of its own, whose canvass must then survive five legs. So a small one sends nine rounds, and a router's first two relays go in three copies.

| Wrong ids, beside 24 routers unless noted | Before | After |
| --- | --- | --- |
| Chains of 3 to 30, and trees of 6 and 20 | 53 of 1,200 | 0 of 480 |
| A chain of 8 beside 150 | 20 of 20 | 0 of 20 |
| Nine behind a chain of three, at 10% loss | 2 of 40 with the first rule alone | 0 of 400 |

**Test.** `TestNoRouterOnTheOutskirtsIsLeftOut` in `internal/protocol/mixing`. The finder's script passes on real processes, with chains of 4 and 9.

**What failed.** Without a rest behind shared queues, `overload-passes` lost half of its answers. So a router with three links or more sends nothing on while it shares a queue with them.
Nine rounds for every mixer that hears of another circle took `shared-machines` from 83% to about 70%. Doubling each leg on lossy lines left 1 id in 80 wrong.

**Not built.** Nesting one carried message in another would count a whole chain. But a canvass would then cross as many legs with nobody to repeat it.

**Cost.** Such routers are doubted, not counted ([604](604-a-chain-withholds-the-answer.md)). 468 scenarios of the swarm answer 81.7% for 81.9%, with no wrong answer; one overlooked a router on a slow line, which was not traced.
