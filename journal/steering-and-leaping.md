# Steering and leaping

One rule used to move mesh time by a millisecond or by 57 years: the median of up to eight votes. That suits the millisecond, where a mistake costs nothing. A leap costs a router its history, and past half an epoch its peers' packets no longer open. Bugs [120](bugs/120-minority-of-fast-clocks.md) to [123](bugs/123-fast-hub-strands-routers.md) were four ways in which routers with different samples leapt differently, and stayed apart.

**Steering** is the old rule, among peers within a slot. Wall clocks may take a router only E/120 from its peers, so an unlucky sample does no harm, and a true error is slewed away.

**Leaping** goes by one order that all routers share, so that of two times that meet, one gives way.

| Rule | Without it |
| --- | --- |
| More wall clocks prevail, then more routers, then the later time | "The later" alone never lets a router come back |
| One clock counts as two routers | One wrong clock would rule a mesh of unset ones, or a lone router would ignore its own |
| A reply carries the best backing that its sender has heard, which lasts E/2 and loses life at each hop | A router behind NAT judges by its hubs' clocks. Sums in place of the best would count routers twice |
| Only votes taken since the dispute began decide it, from up to 32 links, callers and contacts | Old votes hold a hub back, and eight are too few for 30% |
| A router that can dial few asks its peers to ask theirs | A calm hub's backing is as small as its idle sample. Asking all the time would cost every router traffic |
| If most of 17 or more voters both keep and show a time, no word of another counts | Backings stop at 33, so a returning region with one wrong time zone could carry off millions |
| An unsure router waits one slot to follow, and three to go first | Its peers' answers would come too late |
| A router that leaps tells its peers, and one that is about to follow takes no result | Those left behind would count themselves exactly |
| A poll is marked, and proves no reach | A router behind NAT would take it for a stranger's, and mix |
| Among fewer than five votes, one or two outvoted clocks only bear out one that is not | Two outvoted routers that were cut off together leapt to each other's clocks ([303](bugs/303-outvoted-pair-leaps.md)) |

The right-hand column is reasoning, but for its first, third, fourth and last rows, which are the bugs. The rules were built together and not measured one by one.

| Considered | Why not |
| --- | --- |
| Numbered terms, the highest prevailing | Any cut-off pair with wrong clocks would raise the term, and take the mesh with it at the heal |
| A majority of three quarters | A mesh on a wrong time with 70% right clocks would leap in part, for ever |
| Timing a leap by the full reply to a greeted probe | Built first. That reply comes a round trip after the greeting, and put routers 200 ms out. It now gives only its backing |

## Cost

A reply is three bytes longer, and a greeting one. On the real day with 1,000 routers and 40 s epochs, eight seeds just before and after gave 270 and 271 bytes a second, 94.4% and 95.8% answered, and a median age of 15.0 and 14.8 s. An error of under a slot and a half is now slewed away, where it was stepped.

## The swarm's second family

Seeds from 1000000000000 cross power cuts, shared errors and a fast hub with NAT and cuts. Of the first 479 scenarios, before cuts were added, 11 had a wrong count under the old rule and 1 under the new. The family then showed two more faults:

| Fault | Cause | Rule now |
| --- | --- | --- |
| A router was counted though it had started 0.04 E into the epoch | Its clock was 3 s slow, and the first vote moved it too little to date its start again | Any first vote that moves the clock does |
| A router that was cut off just after NTP had answered kept the wrong time | Its peers' older votes had outvoted its clock | Votes from before a step do not judge it |

On 50,012 epochs that had guided no fix (`swarm --seed 1000000100000 --epochs 50000 --max-nodes 50`), no answer was wrong. One scenario of the 3,864 never answered again, which was [bug 211](bugs/211-links-from-the-future.md). After its fix, 50,001 epochs from seed 1000000200000 had no wrong answer either. One scenario of 3,843 refused too many ids (1000000201309: three routers, a cut and a clock a year out; not traced), and on even lines 21 of 7,406 ids were refused beyond what the faults explain.

## The scenarios with dates

Seeds from 1500000000000 add a `max_age`, and revisions, writes, joins and reboots close to each fault. A build that counts unsure values is wrong in 3 of the first 139, so the checker sees them. They found bugs [420](bugs/420-stale-time-misjudges-ages.md) and [422](bugs/422-old-votes-outvote-a-set-clock.md), and two mistakes of the checker.

Each run of `swarm --epochs 50000 --max-nodes 50` had seeds that had guided no fix:

| From seed | After the fix of | Wrong answers | Answered |
| --- | --- | --- | --- |
| 1500000300000 | 336 | 8 of 874,130, in one epoch: [bug 423](bugs/423-late-starter-counted.md) | 84.2% |
| 1500000500000 | 423 | 10 of 928,247, in one epoch of 1500000501981. Its `partition` was right: 9 routers, where answers on an unset time had shown 10. The mended checker convicts none of 40 such runs, where the old one convicted 3 | 85.3% |
| 1500000700000 | 641 | 0 of 915,406, and no router was overlooked | 84.6% |

The second run also found [bug 642](bugs/642-quick-restart-behind-nat.md), and overlooked routers in 1500000501065, 1500000502297 and 1500000503756, which were not traced.
Earlier runs had three wrong labels, not traced here: 1500000101220 at `ff52869`, and 1500000200405 and 1500000200792 at `6c35938`.
