# The label's two reasons

[The label from falls alone](label-from-counts.md) needed 3 routers to go at once. So four routers cut 2/2 both said `whole`, as did three of five,
ten cut one at a time, and a mesh cut during a wave of joiners. Each earlier miss had got a rule of its own: peaks, vouching for wiped routers, a leeway, and four size thresholds.
The promise now has a second reason, a shortfall from a fading recent most, and `internal/protocol/scope` was written afresh from its text.

## Which memory prevails

Gossip needs a total order. The old choice was not transitive: a score, overridden by two tests of whether one memory followed the other.
A stale memory (1,000, three ids ago) must lose to its successor (300 of 1,000). But a larger side that has refused three ids must beat a smaller one, and by count and age those two pairs are the same.
These options were argued through, not run.

| Order | Outcome |
| --- | --- |
| The newest | A loner that answered last labels the mesh that it returns to |
| The largest of the last few ids | A router that missed a result undoes an operator's word or a polite leave |
| The sum of all counts so far, as in a heaviest chain | A successor always wins, but a small old side beats a large new one for ever |
| Built: a running mean of the count, halving in 16 ids | A successor always wins, and a tenth more routers make up for two refused ids. It costs two or three bytes |

Sides of nearly one size can still merge the wrong way. So can a side that was the larger until a few dozen ids ago.

## What stayed, and what went

- **Newcomers stayed,** as one bit of a record. A minority must keep its label when new routers make up its number, and by count and `joining` those look like the lost coming back from a power cut.
  Being in an answer's `joining` clears the bit too. Otherwise a mesh that was cut in three during a wave of joiners could never be whole again.
- **The test of certainty went.** Either label is right where the interval straddles a threshold, so nothing is refused for it.
- **The last answer does not fade.** A disk is not written while the count stays the same, so its date may be months old. With fading, four routers that lost power and came back cut 2/2 would say `whole`.
  The price is that a mesh which comes back short after a long time is labeled as if it had just fallen short.
- **Four falls are kept,** where the promise has any number, each with its own day. A fifth joins the two that are nearest in time, which can only lengthen the label.
- **Thresholds.** 1.75% for a fall leaves room for a count's error, and is still four routers of 200. Over 4% for a shortfall lets 25 routers miss one.

## Numbers

| Check | Result |
| --- | --- |
| Against a model of the promise that forgets nothing: 2,000 seeds of 150 censuses | Never `whole` where the label is required |
| Processes on loopback, 4 s epoch: 4 cut 2/2, 5 cut 3/2, 10 cut one at a time to 5/5 | Every router said `partition` at every step. The 4 and the 10 were healed, and said `whole` |
| The same, one of 10 stopped politely | `whole` throughout |
| `swarm --max-nodes 60 --epochs 4000 --seed 500`, under the restated checker | No wrong label in 308 scenarios. One had `joining` too low, amid pauses |
| The real day without odd routers: 10 routers, three seeds of a day | 35%, 25% and 34% of the ids labeled |
| 25 routers, two seeds of a day | 12% each, mostly in spells of one to three ids |
| 200 routers, one seed of 6 hours | 1.7%, in seven spells of up to four ids |

A mesh of 10 is labeled for an hour by each departure, and the real day has about nine. That is what the promise asks for.

## Wrong guesses

- **That a joiner could hand in like any router.** It waited two hops for an invitation that only covered routers get, and was then too late to be mixed: 139 of 400 were counted. It now speaks first, and 400 are.
- **That a mixer's reservations could count the joiners** (dropped before it was built). A router may reserve several mixers, and one too many labels a small mesh for an hour. For the same reason a router that started in the epoch's last E/8 stays out: its earlier process may be in the count.

`joining` has no bound. It is too low if a mixer fails in the pass, which can hide a cut amid joiners.
