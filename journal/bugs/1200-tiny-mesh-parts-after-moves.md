# 1200: a router is lost if it and its only peer move within one slot

Status: fixed. The counts were too low, and did not recover in any run that was traced.

**Found by** a model playing `checker-address-change` under 500 new seeds from 21000, at `035e955`: seeds 21430 and 21483. Another traced both at `e5e574e`.

**What happens.** Three of six routers go, which leaves router 4, behind NAT, with router 2 as the only one that it can dial. Router 4 moves, and router 2 answers its probes at the new address. Router 2 moves 0.03 E later, before their next beat.
From then on each calls the other's old address. Router 4 counts 1, and the others 2.

**Cause.** A probe or a message of the pass does not change a link's address. `noteMove` keeps the new one as a caller's, but `recallCallers` probes callers only while nobody answers, and router 3 still does.
Router 2 knew the address and could dial it, so they are one side, and the checker is right.

**The simulator's NAT is lenient here.** It goes by router, so packets to a peer's old address keep it open for the new one. With a NAT that goes by address, as tried, neither seed is wrong, since the two cannot dial each other.
That does not clear the product: the test has no NAT, only a blocked pair.

**Fix.** A router probes a link's new address four times, even while others answer.

| At `e5e574e` | Without | With |
| --- | --- | --- |
| Wrong answers in seeds 21430 and 21483 | 2 and 20 | 0 and 0 |
| Wrong runs of the test's history, 40 seeds from 28000 | 35 | 0 |
| The same moves at 2.005 and 2.075, with NAT for the blocked pair | 37 | 0 |
| Swarm of up to 12 routers, 96 scenarios from 28000 | 0 wrong of 10,155, 89.6% answered | The same |

It adds 8 to 57 probes in all to a bad day of 10,000 routers.

**Test.** `TestLinksThatMoveWithinOneSlotMeetAgain` in `sim`, under 40 seeds.
