# Finding peers, the time and a mixer

**The problem.** Five small kinds of failure were known, each from one seed or one script. One seed judges nothing, so we made each kind common in a small scenario.
We also printed every router's state at the end of each failing pass of the swarm. Of 81 slow recoveries in 8,802 scenarios, 52 were on days with many queued lines. In those that we read every
router had found its mixer and the pass did not finish, so they are not treated here. The others were mostly small sides that had lost their open routers.

"Before" is `57b7dc6`. Other parts of the protocol changed in the same hours, so only a row that says "by itself" isolates a rule.

## Alone

A router counted itself alone after twice the usual count of probes. Three more rules raised that to 1,500 for a line that was not "fair" or that "trickled".
The low number took a burst of loss for a cut. The high one took seven epochs to pay for, and a restart behind a one-way cut always needed it, since a restart forgets that the line was fair.

The promises already say when a router may answer for itself: if no reply reached it during the epoch. That is now the rule, and the three others are gone.
It must also have asked 160 times, or 640 if packets still come unasked, and it spreads those probes over one epoch.

| Scenario | Before | By itself | At the end, on new seeds |
| --- | --- | --- | --- |
| 8 routers, two mesh-wide bursts of 98% loss: wrong | 72 of 100 | 4 of 100; the two that we read were pairs | 0 of 105, from 81 |
| `lines-turn-lossy`: wrong | 8 of 100 | 0 of 100 | 0 of 42, from 3 |
| `restart-behind-a-one-way-cut`: slow | 100 of 100 | 4 of 100 | 0 of 105, from 105 |

The slow runs that remained, 9 of 300, came from a request to check a router's reach, which crosses a one-way cut and passed for a reply. There are now none in 300.
The cost: a last survivor first answers for the third id after its peers have gone, and behind a one-way cut for the fourth.

## A wrong clock among a few

The founder of three never heard the two right clocks, because both were behind NAT and so were no contacts. Each of them saw a tie.
The test has 3 or 5 routers, 60% behind NAT, and one clock in five wrong. Each row takes one rule away again.

| Rules | Wrong, of 400 runs of 3 | Of 400 runs of 5 |
| --- | --- | --- |
| Before | 34 | 26 |
| All | 1 | 1 |
| Without asking links, and callers on another time, for a missing vote | 24 | 13 |
| Without the rule that wall clocks move mesh time only to where most of them lie | 3 | 9 |
| Without following an only peer back to one's own wall clock | 3 | 1 |
| Without keeping fresh votes beyond the side's count (deleted) | 1 | 0 |
| Without shunning links to peers on another time (deleted) | 1 | 1 |

Asking made things worse at first among 5 and 8: with two wrong clocks, the middle of three that all differ carried a router off. Hence the second rule.
On new seeds 4 of 1,500 runs are still wrong. In three, most clocks were wrong, which the promises exclude. The fourth (5 routers, seed 9204) was not traced to its end.

We first asked every caller. A router behind NAT took that for a stranger's probe, became a contact, and gave 10 of 200 new meshes a false label.

## A mixer that can be dialled

| Fault | Rule | Without | With |
| --- | --- | --- | --- |
| Nine of twelve share a gateway without hairpin | A router takes no turns if three of the last eight links that its peers named do not answer it | 43% answered | 100% |
| The same on real processes | | 18 of 26 ids | 26 of 26 |
| One of twelve reaches only its contact, on real processes | A router that gets a link's doubt mixes in every pass while that link lasts | First answers at the 5th and 13th id, and none in 15 | The 1st or 2nd, in five runs |
| 95% of 34 are behind NAT, by itself | The same | 90% answered, 2 of 63 slow | 100%, none |

Neither rule sends a packet. The first has evidence only where tables overlap, and in a larger mesh one gateway is too small a share to matter.
At first any contact of a sample counted as evidence, and after a mass crash the last open router took itself for confined. A sample now marks where its links end.
Standing in for a link that volunteers from behind NAT gained nothing, and was dropped.

The test of the second rule found a wrong count in 3 of 150 runs. A mixer that could reach no other took its link's record, with no executors. Such a mixer now takes none.

## Addresses

| Rule | Case | Without | With |
| --- | --- | --- | --- |
| A list of under 16 contacts is written again when it lacks one and the count has settled, by itself | `stale-contacts-on-disk` | 3 of 700 wrong | 1, and that in `scope` |
| A link's new address is kept from any packet | Two routers move 0.01 E apart | 5 of 100 | 0 |
| A sample with under five live contacts is filled with silent ones | A joiner behind a cut loses its seed | 14 of 100 | 1 |
| A router that has not joined probes whoever sends it a beat, by itself | `wiped-with-a-hidden-seed` and two like it | 40 of 315 | 0 |

## Hubs

A router that found itself among its contacts began a mesh at once. On real processes a hub whose twin had never answered said "the whole mesh" as soon as one home router had joined.
It now waits until every contact has answered, or one that is in a mesh, and its status names the silent ones. Waiting for the others' contacts too would never end for a hub that cannot reach its own address.

## What failed

**A sound check of reach.** Routers behind NAT pass each other's checks, since each probe opens a way back. Among 34 with 95% behind NAT, 14 took themselves for dialable.
We kept a filter of all addresses sent to, and chose a third that the asker had never sent to. That cut such a mesh's bytes from 794 to 484 a second, and gained no id.
But those ways are what connects such routers when their few open peers are blocked: two scenarios went from 1 and 0 wrong runs of 42 to 19 each. An early form also left an open router
of three unproved for ever, which `founder-dies-beside-nat` now tests. All of it was taken out.

**Fewer recalls in company.** A small side spends 170 of its 200 packets an epoch on silent contacts, and we took that for the cause of its slow recoveries. With a third of them, 25 of 168 runs were slow against 27.
In the two runs that we then traced, the last open router's line seemed to black out: the routers that outlive "all mixers fail" are those with the bad lines.

## The real day

At 10,000 routers and 40 s, the commit with the rules on mixers left the answered share at 99.98%, the p99 age at 31.1 s and the traffic at 239 B/s.
Probes and welcomes were 705 bytes an answer before all of this, and 712 after.

## Histories that look the same

- **A dead list, or a dead mesh.** A router behind NAT restarts, and every address on its disk is dead. Either it is the last, or routers that joined since its last write carry on. They cannot dial it.
  Flash allows 22 writes a day, so no disk is always fresh. Refusing would also silence every true last survivor for ever. Its answer is labeled, and exact for itself.
- **One joiner behind a cut, or two.** Two routers join through different seeds moments before a cut takes both away. Each gets the packets that it would get without the other. The same refusal would silence every joiner that is cut off.
- **A cut, or 98% loss on every line for a whole epoch.** With 90% a router fails 640 probes once in 600 times, and with 98% nearly always. Any number of probes has such a loss.
