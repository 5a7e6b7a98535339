# 240: groups whose one bridge has no link into one of them answer apart

Status: fixed. What is left: such groups refuse most ids.

**Found by** the model that mended [bug 138](138-one-bridge.md), in the simulator.

**How it showed.** All paths between two groups fail, and one router still reaches both. One group's exact count was served, labeled `partition`, where the promises make them one side. That happened in 9 of 90 seeds with 201 routers, and 4 of 18 with 701.

**Wrong guess.** We took it for bad luck in the draw of the bridge's links. Printing them showed that it had several into each group, and that renewal gave the last one up an epoch or two later.
The rule that keeps a gateway never applied: it needs a contact that is known to be silent, and most had not been probed since the paths failed.

**Fix.**

| Cause | Rule |
| --- | --- |
| The last link across is given up | While a router keeps finding silent contacts, it asks each link that ends for one of that peer's links, and probes it. If this was the last link across, all the others are out of reach, so the test cannot miss |
| Links across die, and none is made | It tries contacts that it draws by chance in the same way |
| There was none from the start | If its winner changes meanwhile, it searches again. Only then does the bridge's reply show another winner |
| The paths fail just before a pass, and the bridge relays a group's doubts to a mixer that is out | A router that holds doubts, has no receipt from its mixer, and hears a canvass that its mixer has no part in, speaks for strays |

| Wrong runs | Before | The first three rules | All |
| --- | --- | --- | --- |
| 200 drawn meshes of 17 to 121, in two or three groups | 18 | 2 | Those two pass |
| 200 with the paths failing around a pass's start | Not run | 2 | 0 |
| `bridge-without-a-link` | 3 of 40 | Not run | 0 of 100 new seeds |

**Not chosen.** Never dropping the link that brings the winner first keeps any side connected, with no probe. But such links would pile up on an ordinary day, to half as many again.

**Tests.** `TestGroupsKeepALinkToTheirBridge` and `TestCase/bridge-with-a-broken-mixer`. The script of 138 passes on real processes. Meshes of 701, very unequal groups and a bridge behind NAT were not run.

**What it broke.** Full queues silence links too, and the scouts took `overload-passes` from 42% answered to 6%. They now rest after queues. The second search caused bug 440.

**Cost.** 225 B/s for 217 on the real day with 3,000 routers at 40 s. A bridged mesh still answers only when the bridge mixes: 17% of that case's ids.

**Expected failure** for the refusals: `TestOpenGroupsThatMeetThroughOneRouterAreAnswered/240` in `mixing`. [1641](1641-site-of-ten-silences-a-thousand.md) has an attempt.
