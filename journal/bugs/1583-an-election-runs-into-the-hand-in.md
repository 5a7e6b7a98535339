# 1583: an election just before a hand-in starts a storm

Status: fixed in the simulator, and not played on real machines. On slower machines some elections still storm: [1701](1701-a-close-election-on-slow-machines.md).

**Found by** the model that mended [1412](1412-a-squeeze-multiplies-packets.md), in two of ten seeds of the storm with 6,000 routers. That is `load/storm.json` with `machine:27-29` cut off. Another model traced it.
The test of an election [may have held none](1700-the-test-of-an-election-held-none.md).

**Cause,** from the packets of each tenth of a second, by the rule that sent them. The cut takes the winner, and one flood alone is a quarter of a second's work for a core.

1. Each router asks one link for the flood. If that one is gone or slow, it asks them all, though some have just asked it the same. On slow machines this already fills the queues.
2. Candidates stand in the order of their lots only roughly, since each goes by its own hop. Each later one with a better lot floods the mesh again. This is what first fills the cores in seed 44500.
3. Two timeouts later, every link that has named another winner is asked: up to 0.5 beats a router in each tenth, which with the replies keeps the queues full.
4. A router whose beats are dropped takes that for a one-way cut. Its mark floods the mesh once more, now during the hand-in.

**Fix.** The figures are storms in 12 seeds of `load/winner-dies.json` from 52000, which guided it. A storm is over 90 packets a router in the 12 s from that slot's start, where a cheap election gives 36.

| Rule | Storms without it |
| --- | --- |
| Once the winner is overdue, a link's ask shows that the flood is late, as its reply does | 2, in a draft |
| A challenger's rank says when it stood, and the earliest prevails | 2 |
| Links are asked after four timeouts of an election, for two, but the slot's last third is kept for asks | 2 |
| With all three | 1, of 105 packets. Each row above has one of over 200 |
| Before | 8 |

Twelve seeds hardly tell the parts apart. The mark of a one-way cut is unchanged, since right answers rest on it.

| With 6,000 routers | Most packets in a half epoch, where 39 are calm | Ids lost by the majority to the cut |
| --- | --- | --- |
| Seed 44500 | 233 → 55 | 2 → 0 |
| Seed 44509 | 176 → 53 | 2 → 0 |

On six new seeds from 52100, with 6,000 routers and the winner killed, neither build has a storm. The two dearest elections fall from 76 and 55 packets to 49 and 38.
The swarm's 201 scenarios of up to 100 routers from 5200000 have no wrong answer before or after, and answer 85.7% and 85.4%.

| Tried and left out | Result |
| --- | --- |
| Alone, a pause of three timeouts before a better winner is passed on; candidates 2.5 times as far apart; both | 83 and 187 packets in those two seeds; 139 and 225; 192 and 82 |
| The earliest prevails, alone | Two storms in six seeds with 6,000, for three |
| With the fix, candidates 1.5 times as far apart | One storm in 12, for none in that draft. Slow lines have no time for it |
| With the fix, a pause of E/120 before an equal challenger is passed on | No gain |

**The overlooked routers.** At `39cc2617`, two refused ids of seed 44500 overlook 20 and 17. They were judged out for one slot under a rival in office, which is [1560](1560-rival-winners-behind-queues.md). That commit lacks its fix, and `e1a598d4` has the same storm and overlooks none.
In the id before, `e1a598d4` still judges routers out for the election's own slot. Four had a marked winner, at most three replies to over 20 probes, and had seen no queue. The checker finds nobody overlooked there; whether another run could was not tried.

**Test.** `winner-dies` in `TestTroubleDoesNotMultiply`.
