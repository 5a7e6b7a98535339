# 138: two groups that meet through one router served the count of one group

Status: fixed. What is left: such groups refuse most ids.

**Found by** a model testing lines, on 17 real processes. Two groups of 8 lost the paths between them, and one router reached both. With `turn = 8` all 17 served an exact count of 9.

**Cause.** The floods crossed the bridge, so all were on one side. Mixers dial each other, so they converged in two halves, neither of which missed anyone. `foundAll` trusts any half, and the other half fetched its result.

**Fix.** The [canvass](../canvass.md), which took four steps:

| Step | Wrong seeds of `one-bridge` with `turn` 8, 3 and 1 |
| --- | --- |
| Before | 11 of 40 with 8, and 0 of 40 with 1 |
| Mixers name their circle over the links, and a router refuses another circle's result | 1, 3 and 1 of 150 |
| Routers without any mixer say so too, and each keeps a link to a gateway | 0 of 200 each |

| Step | Wrong seeds with 41 routers and 1.9% loss, `turn` 8 |
| --- | --- |
| All of the above | 4 of 60 |
| A circle that cannot converge answers a canvass, and routers ask their links for gateways | 2 of 200 others |

Those two are [bug 240](240-bridge-without-a-link.md).

**Test.** `TestCase/one-bridge` in the simulator, which could not block groups from each other before. The finder's script passes.

**Wrong guess.** We took the links for given. They are renewed at random, and a bridge soon has no room, so a group lost its last link to it every few dozen epochs.

**Cost.** Epochs in which the bridge does not mix are refused: the script's five meshes answered 81 of 110 ids, each with 17. In the simulator, 17 routers that all mix answer 97%, and 41 only 36% of a run that is bridged for two thirds of its length.
A result is 4 bytes longer. A calm pass sends nothing more. The real day is in [the canvass](../canvass.md#cost).

**Expected failure** for the refusals: `TestOpenGroupsThatMeetThroughOneRouterAreAnswered/138` in `mixing`. [1641](1641-site-of-ten-silences-a-thousand.md) has an attempt.

Swarm seed 2000000860213 is this: two groups of 18 and 19 meet through one router. With its other three faults taken out, it refuses six of the seven ids for which they do.
