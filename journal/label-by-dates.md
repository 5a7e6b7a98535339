# The label goes by dates

With [the two reasons](label-two-reasons.md) built, 13 of 18,212 swarm scenarios still had a wrong `kind`, `usual_count` or `since`.
About 30 such findings were shrunk and traced, by printing each call of `scope.Next`. Half were the checker's.

## The protocol's faults

| Cause | Effect | Rule now | By itself |
| --- | --- | --- | --- |
| The newcomer bit was cleared by serving an answer, on any side that still held half | Wiped routers stood in for the lost. And a bit that was never cleared on disk labeled a healed mesh for good | A disk holds the router's birth, and a memory the date of its fall. A newcomer is younger than that | 8 of 40 seeds of four shrunk cases, then none |
| A goodbye was repeated, or links heard it on either side of a pass's start | One leave was taken off twice, and hid a later crash | The sender's name and time decide | 28 of 30 seeds of `leaves-as-a-pass-begins`, then none |
| A new mesh's mixer surveyed its contacts from a blackout | 49 routers called themselves a minority of 513, for good | Only a router that kept its line may guess | `founded-amid-blackouts`: 7 of 300; 2 of 300 once probes wait for a packet; 0 of 500 once it also needs company throughout and no later memory |
| A mixer's reservations were taken for a sample of the joining | A usual count of 47 in a mesh of 35 | The guess uses the counted `joining` | One seed, which did not recur with or without the change |
| A slow answer came after the next pass had begun | The side forgot a count that it had served | The mixer takes it in late | 2 of 30 seeds of two shrunk cases, then none |

**One date, not one for each fall.** A record has one bit for being new, so it can answer for only one fall. That is the oldest of which the side has held under half.
The first version took the largest fall, and dated it an epoch back. A harsher swarm showed both wrong: a larger fall replaced an older one, and a slow loss is from an older answer.

## The checker's faults

Each has a test on both sides of the line.

| It convicted | The promise says |
| --- | --- |
| A label from an answer that most routers had not served, as after a wave of joiners | The recent most is that of the side's answers |
| A label from a copied disk, or one that wiped routers had from a peer | A side may go by its disks, and by the routers that it has heard of. The checker allows any answer that was really served, which is more than the routers may have heard |
| `whole` after a power cut, where a tie made it follow the wrong disk | A side need know only what its disks held |
| Routers with copied disks that had no address of each other | Those are separate sides |
| A router that started behind a short cut, and got the others' answer from its neighbour | Such a cut is a blur |
| A right variance, when a blurred value lay at the mean | It was rounding |

**The run that never ended** was the checker too. Reboot waves left 181 routers with about 170 cuts among strangers, and word was followed afresh from each moment for each pair of sides.
One backward sweep takes 14 s. The first guess, a mesh of 5,000, was wrong: both such scenarios end in a minute.

**Not changed:** the checker takes a router to know every address that a peer could have told it. The promise speaks of addresses that it knows.
Going by the real contacts would let a protocol excuse itself by telling too few, and `checker-paused-go-between` fails for just that: in 2 of 400 seeds a router behind NAT is never told of a live one.

## Rates on new seeds

The second and third swarms are the usual generator with other weights, which are not in the repository.

| Swarm | Before | After |
| --- | --- | --- |
| As it is | 13 of 18,212 | 1 of 13,062, before the last three changes |
| Crashes, leaves, disks, joins, pauses and cuts only | 7 of 4,010 | 0 of 10,033, of which 3,644 had up to 60 routers and the rest up to 14 |
| Those with clocks and replays too, more at once, and churn up to 10% an epoch | Not run | 5 of 6,739 |

## A minority that lost its label in a merge

That was the one above, and four of the five. A minority met routers with an older memory, which prevailed and had never been under half. New routers had made up the number, so the side said `whole`.
The merge was not the fault. The older memory's side had been refusing, and nothing looked at who had stayed meanwhile.

**The rule.** After a gap of over an epoch, the count without the routers that are younger than the last answer stands in for the refused ids. If that is under half, the side is a minority.
A memory with a fall keeps its count of newcomers, so that only those of the gap are taken off.

| Option | Outcome |
| --- | --- |
| Hold the count without newcomers to half at every id | Not run. Ordinary churn in the day after a fall would label a majority for good |
| Take no newcomer's memory for first-hand | Not run. In three of the four traces the memory that prevailed predated the new routers, and was an old router's |
| Built: only across a gap | `most-wiped-amid-refusals`: 68 of 600 new seeds, then none. The fourth trace had stopped failing by chance, and is untested |

A swarm of up to 9 routers with many wipes is too coarse to show it: 1 of 2,994 had a wrong label both before and after, on the same new seeds.
**It has a price.** A router that has missed an answer calls itself new by its older memory. If most of a side do, it is labeled for one id without cause: once in 6,361 such scenarios.

**A second fall of a minority** was forgotten once new routers had made it up, and the usual count went back to that of the first. It now never goes down on a minority.
That mended the two seeds that showed it, and has no rate of its own.

## More of the checker's faults

Each has a test on both sides of the line.

| It convicted | The promise says | Before, after |
| --- | --- | --- |
| A label kept after over half were wiped amid refusals, if the next answer was short for another reason too | That needs the operator's word | 6 of 2,995 once the rule above was built, then none of 6,361 |
| Leaving out a router behind NAT that was blocked from all that it could dial | Routers that cannot dial each other are separate sides. Two that both keep a hole open still count as linked | 12 of 1,500 seeds of five cases, then 3 |
| The same, where it could have dialed a joiner but had no way to hear of it | So are routers that know no address of each other | Those 3, then 1 |
| Leaving out a router behind NAT, when the side's only open router had been put behind NAT | As the second | One seed |
| The few outside an uplink that most of the mesh shares, for serving the majority's answer after a short drop | A drop is a cut like any other | 2 of 300 seeds with many drops, then none |

**Slow lines.** Most of the swarm's slow recoveries were on lines whose mean round trip is over E/130, outside what the promises assume. Their missing answers are now summed up apart. A wrong one still fails.

## Histories that look the same

- **Heavy loss everywhere, or one dead line.** The whole mesh loses 98% for an epoch, and by chance no reply reaches one router. Or that router's own line is dead, and it must answer for itself by its fourth id.
  It has the same silence in both, so to refuse in the first is to refuse in the second. If any packet did reach it, the two differ, and a count of 1 is a fault.
- **Open routers left, or routers of both kinds.** A mesh of 66 that has never been counted loses mostly routers that can be dialed. Or one of 78 loses as many of those, and its share of the ones behind NAT, whom nobody lists.
  The survivors have the same contacts and the same count. So a guessed usual count can be too high, unless it is only the number of contacts, which would not keep a large minority labeled.

## Still wrong

None of these is a proven limit.

| What | Why it stays |
| --- | --- |
| A newcomer passes for an old router, and a minority ends too soon | Each router judges its age by its own memory, since the one that prevails is known only after the mixing. One with another side's memory misjudges |
| A router whose disk was written before any answer is new at each start | Its birth is dated only once it has the mesh's time. It can keep a side of three labeled |
| The usual count is one lower than the checker wants | The routers had heard, but not served, the answer of the other side of a short cut, and took a polite leave off that. The promise may allow it, and the checker was left strict |
| After a power cut, the recent most lacks the last joiners | Seen once. The side went on from an earlier answer, and what its disks held was not traced |
| More than four falls | Each ends at its own count and hour, so being exact takes a list of any length in every result. Joining two only lengthens the label, and never past a day after the last fall |
| A smaller side's memory prevails | The larger must have refused 16 ids for each doubling that it is ahead by. The merged count would tell which was larger, but mixers would have to carry both memories until it is known. No run has shown a wrong label from it |

`checker-paused-go-between` has no wrong answer in 1,900 seeds now, but nothing was aimed at it. 16 were slow to recover.
