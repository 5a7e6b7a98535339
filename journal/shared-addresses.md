# One address, two routers

## The problem

A model testing homes behind NAT launched 25 real processes, 18 of them behind six gateways that were routers too. With no fault, the mesh served an exact 30, and at other times an exact 23 of 24 ([bug 801](bugs/801-one-address-two-routers.md)).

A masquerade keeps a source port if that is free towards the peer, so `gateway:7440` is the gateway to some peers and an inner router to others. `192.168.1.3:7440` is another router in each home.
A message with a carrier goes out twice, each time to an address. So two mixers granted one reservation and both took the record; or a router took a grant and a receipt that were meant for another.

The envelope already sealed most datagrams for one process, but for the one last heard at the address, and a carrier sealed anew. The simulator gave every router an address of its own, so no swarm could draw this.

## Naming the receiver

| Option | Bytes | Result |
| --- | --- | --- |
| Each hand-in names its mixer | 8 a hand-in | In a model of 200 launches with LANs alike, too many went from 32 to 0, too few from 32 to 37 |
| Each grant and receipt names its router | 4 each | Too many 35, too few 0. With both, 0 and 0; but wills, notes of doubts and the replies among mixers stay open |
| Executors as ids with addresses | 32 in each grant, half and will: about 2% of all traffic, by estimate | Not built |
| The receiver's id mixed into the pass's 16 bits | 0 | Not built: one stranger in 32,768 would pass |
| **The protocol tells the envelope the receiver** | 0, but 1 in an executor's receipt or a carried message, and 8 in a relayed note | Chosen |

`Env.SendTo` takes a peer, and its id goes into the nonce. A detour belongs to an id, and the carrier seals for it. What stays addressed to whoever is there must do no harm at a stranger:

- Requests to meet or reserve, doubts, canvasses and sketches bind only the receiver, or only widen the bound.
- What goes to an executor names the ward, and only a process that holds a place in that ward's will acts on it. The will is sealed for one process, so **ward and place stand for an id**. Receipts and the audit's accounts now say the place, and count by it.
- An offer goes to an address from the view, so it takes no detour: one copy can be booked only once.

The real day at 10,000 routers sent 246 and 245 B/s before, and 241 and 244 after. A swarm of 3,012 epochs without homes answered 85.1% before and 84.7% after, none wrong.

## Why homes then answered less

The first trial had more launches without an answer after the fix, in runs that were not side by side. Side by side, real launches without one were 2 of 43 before and 3 of 38 after, which shows nothing. The simulator does show a loss, on 40 seeds each: 93% to 81% with kept ports, and 96% to 93% with LANs alike.
Why naming made it worse was not traced; presumably a stranger had often done in place of the router that was meant. What lay under both was traced.

An inner router took a neighbour's probe for a stranger's, and called itself dialable. Each peer then passed on the port at which it alone saw that router. 28 routers had up to 118 contacts each, of which 16 were live.
Inner routers took turns that nobody could reach, and up to six of the seven gateways, seeing most contacts silent, took themselves for confined and took none.

The homes' swarm, 3,000 epochs of up to 60 routers, with the survey of a first count left out since it has a bug of its own, 802:

| Rule | Answered | Ids refused for no fault, of about 2,200 |
| --- | --- | --- |
| None | 72.8%, and 71.9% on a later base | 168, 209 |
| A private address proves nothing while half of the contacts are public | 79.1% | 91 |
| That, and only a probe that was asked for gives the first proof | 79.6% | 115 |
| The first, and private contacts and hints from a public peer are dropped | 81.2% | 72 |
| The first only with four live public contacts; a router that is not dialable passes on no private address | 77.1% | 127 |
| The same with two | 78.7% | 98 |
| **With four, and a neighbour's earlier proof is voided then** | 79.2% | 102 |

The best row was not taken. A mesh on private addresses with one public hub looks just like a home, and its routers would never have learned of each other. With four, a few hubs change nothing.

| Calm homes | Answered, without and with the rule | B/s |
| --- | --- | --- |
| `homes-keep-ports`, 40 seeds | 96.5%, 99.7% | 926, 747 |
| `homes-numbered-alike`, 40 seeds | 94.8%, 100% | 1,080, 818 |
| `homes-mixed`, 6 seeds | 96.7%, 97.8% | 900, 429 |

What is left is [bug 822](bugs/822-few-homes-refuse.md).

## Real processes

25 processes, launched again and again for 400 s up to the first answer, the three builds side by side. Right, wrong and no answer:

| | Before | Receivers named | And the rule for neighbours |
| --- | --- | --- | --- |
| LANs alike, random ports | 11, 6, 2 | 17, 0, 2 | 31, 0, 0 |
| Ports kept | 20, 4, 0 | 18, 0, 1 | 25, 0, 0 |

## The simulator's LANs

A gateway tracks flows as Linux does, so who gets a packet depends on who sent first. The sender must look into that state, so such a run takes one core. A hash in place of the state would allow more, but would shut some peers out of a gateway for good.

On the old protocol, the first 140 scenarios of the homes' swarm (up to 60 routers) had 10 with a wrong count and 54 more with a wrong label.

A wrong turn: a hairpin at first drew a new port for each neighbour's port that was dialed. Nine routers then had 640 contacts, all live. Gateways that hairpin keep one port.
