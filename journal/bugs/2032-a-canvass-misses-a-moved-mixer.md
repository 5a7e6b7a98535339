# 2032: a canvass went to a mixer's old address

Status: fixed. It gave a wrong count, against promises 1 and 3. Homes that lose each other after a move are [2381](2381-homes-lose-each-other-after-a-move.md), which is fixed too.

**Found by** the swarm (`swarm:8000000098449`), traced by a model, and shown by a model on real processes behind masquerading gateways.

**What happened.** Two homes mix apart, so only the canvass can stop the pass. One gateway gets a new address just after the epoch's end. Seven routers serve exactly 7 for 12.

**Cause.** A router told its mixer of the other circle at the address that had granted its reservation, though the mixer's packets came from a new one. Nothing acknowledges that message.
The same held for everything that a pass sends to a remembered address: copies to executors, calls to partners, receipts, doubts and canvasses to links.

| Option | Outcome |
| --- | --- |
| Send that one warning to both addresses | A trial. It mends the seed, and no other message |
| Replace the address in each table | Not built. There are six tables, and a router with two addresses would lose the one that works |
| **Every message of a pass but an offer also goes to where its receiver was last heard** (`env/moves.go`). What a mixer was told before its move is said again | Taken. One rule, below all the tables. An offer is left out, since two copies could be booked by two mixers |
| **A router whose mixer does not reply to another circle passes that on to its links** | Taken as well. With only the first, 1 of 60 seeds was still wrong: the router had moved itself, and its mixer was behind NAT |

| Wrong runs | Before | After |
| --- | --- | --- |
| Built: the mixer moves after its receipt or its first canvass | 66 of 447 | 0 of 416 |
| Built: the router and its mixer lose touch | 58 of 72 | 0 of 72 |
| `swarm:8000000098449`, 400 seeds, against `b1624841`, with the first rule alone | 6 | 0 |
| Two homes whose gateways move seven times in turn, against `b1624841` | 35 of 60 | 6 of 200 |

Three of those six were traced, and are 2381. On real processes one id was wrong in 44 moves, with the first rule alone. It was the id after a move, and each home counted 6, which is what 2381 does.

**A wrong guess.** The first test moved a home at fixed times, and showed the bug in 6 of 3,000 runs. It does so reliably only if the router that hands in to the other home is the canvass's only way.

**Cost.** A map of senders for each pass, and second copies after a move. In the last scenario above, 47.5% of ids are answered against 48.9% at `b1624841`, which counts its wrong ones.

**Test.** `TestAMixerThatGetsANewAddressInAPassHearsOfTheOtherCircle` in `mixing`.
