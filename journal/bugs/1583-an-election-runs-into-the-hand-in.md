# 1583: an election just before a hand-in starts a storm

Status: open.

**Found by** the model that mended [1412](1412-a-squeeze-multiplies-packets.md), on ten new seeds of the storm with 6,000 routers. That is `load/storm.json` with `machine:27-29` cut off.

**What is known.** In two of those seeds the cut itself takes the majority far over twice its calm 39 packets, and it loses the ids that end at 1 and 1.5.

| Most packets in a half epoch | `7dd1ba56` | With 1412, 1580 and 1581 fixed |
| --- | --- | --- |
| Seed 44500 | 189 | 235 |
| Seed 44509 | 214 | 171 |

In 44500 no flood begins in the slot after the cut, as when the winner is cut off, which is one cut in ten. That slot is the last before an epoch's end. The asks of links fill the queues, and the election then costs over 12 beats a router for 4.
The hand-in begins on full queues, and they stay full for 12 s. That the slow flood lets many candidates stand is inferred. `load/election.json` has its election at the same point, with 4,000 routers, and passes.

With those fixes, two results of 44500 also overlook 20 and 17 routers of the majority. No answer of that run was wrong. That was not traced; the first of them overlooks none at `7dd1ba56`.

| Tried, on those two seeds only | Packets |
| --- | --- |
| A pause of three timeouts, for half of one, before a better winner is passed on | 83, 187 |
| Candidates 2.5 times as far apart | 139, 225 |
| Both | 192, 82 |

**Test.** None yet.
