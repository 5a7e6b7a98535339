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

## Still wrong

**A minority loses its label in a merge.** It meets routers with another memory, which prevails and has never been under half. If new routers have made up the number, the side says `whole`.
That is the one above, and four of the five. The fifth, a usual count one too low after leaves and refusals, was not traced.

| Option, not run | Risk |
| --- | --- |
| Hold the count without newcomers to half on every side, not only on a minority | A router whose memory is older than itself calls itself new, so a side could be labeled for an id without cause |
| Take no newcomer's memory for first-hand | One old router with a stale memory would then outrank a whole minority |
