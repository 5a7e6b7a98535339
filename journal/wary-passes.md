# When silence proves nothing

**Problem.** A router that asks in vain is out, since its line is down. But its peers may be, and [19 of 27 wrong scenarios](bugs/001-wrong-swarm-scenarios.md) were that. One judge cannot tell. The candidate can: it knows how many are missing.

| Option | Verdict |
| --- | --- |
| Two passes must agree | Epochs overlap, so the same router is left out twice |
| A router vetoes a result without it | It judges itself out too |
| Doubt all silence | The real day has 25 such routers an id among 3,000, and one doubt can cost the id |
| Doubt all silence after a fall of 5% | Built first. It mended the small cases, and cost 1,290 routers on the real day's lines eight ids for the loss of a tenth |
| Doubt the silence that the fall explains | Chosen |

A hand-in says how many probes in a row went unanswered. If a share f of n routers is missing, n·f^(probes + 2) is about the chance that this befell some router with a sound line, and above one in 1,000 the router is doubted. After a burst of loss nobody is missing, so a shaken pass also doubts silence in the slots in which the judge missed beats.

**Wrong guesses.** The share that is missing is not the share of probes that fail. The dead may be just those that can be dialed, and behind heavy NAT most contacts never answered. With the plain formula 2 of 42 seeds of `links-die` were wrong, and later 11 of 120 of `full-hubs`. So a small side, where doubts are rare, asks for up to four times the probes, and probes count only up to twice the contacts that ever answered. This remains a matter of odds.

## The last word

A hand-in had five ways to end without a receipt or a doubt, each a guess that the router's own line was at fault. Now one rule follows them all: without a receipt or a verdict at E/15, the links get a doubt. If the router has heard nothing, or one reply in 16, it counts only as a silence would.

Without that exception three lines that lose 90% left 30 routers 84% of their answers, and with it 90%. A router that is recovering from a shared overload speaks only when canvassed, since its doubts kept the queues full.

A router also answers a canvass with its doubt, which picks a mixer that is alive, and [repeats it until it is acknowledged](bugs/006-doubt-with-one-holder.md).

## Cost

The real day at a 48 s epoch: 42 seeds of 12 epochs at 200 routers, and 12 or 14 of 8 at 3,000, from seed 1001. One id is 0.1 points at 200 and half a point at 3,000. Other changes came in between the last rows.

| Change | 200: answered, age p99 | 3,000 |
| --- | --- | --- |
| `3d43e06` | 99.68%, 34.1 s | 98.55%, 35.2 s |
| Wary passes alone, as first built | 99.68% | 98.55% |
| No brief spell, alone | 99.78%, 37.5 s | 98.07%, 39.7 s |
| The last word alone, as first built | 99.68% | 97.60% |
| The first two, the canvass, and bugs 4, 139 and 143 | 99.47%, 39.1 s | 98.31%, 39.4 s |
| Those and the last word | 99.26%, 39.9 s | |
| All as described here | 99.16%, 39.8 s | 98.31%, 39.3 s |

At 10,000 routers, six seeds of 10 epochs answered 98.2%. At 100,000, one seed answered all of its 9 ids, on 99.98% of the routers.
