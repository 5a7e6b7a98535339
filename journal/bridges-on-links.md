# Knowing a bridge before the pass

**Applied:** [the second version](#the-second-version), with [one more rule](#groups-that-were-not-there).

All figures are from simulated meshes. Nothing here has run on real processes.

**The problem.** Bugs [730](bugs/730-large-site-left-out.md) and [732](bugs/732-one-way-site-amid-loss.md). Two groups that one link joins are told apart from a cut only if a canvass crosses that link in the pass, under one basis. Loss, or giving the link up, prevents that now and then.

**The choice.** The link's ends find out between passes that it is a bridge, keep it, and each tell their own mixers how many routers depend on it. It turns wrong counts into refusals, and gets no more records across.

`TestBridges` plays 18 shapes for ten ids, and checks every router's answer. *Apart* is an answer for one group that the promises allow.

| Wrong ids, and ids apart | Seeds 22000 to 22029, all shapes, 5,400 ids | Seeds 22200 to 22239, which guided nothing, seven hard shapes, 2,800 ids |
| --- | --- | --- |
| Before | 11, 41 | 12, 16 |
| First draft | 1, 1 | |
| With a stricter trial | 2, 5 | |
| And without asking again | | 3, 2 |

**What failed.**

- **The first draft** took four silences for a bridge, in a mesh of any size. On the bad days at 2,000 routers some router then spoke for a group of 16 to 512 that was not there, and 8 of 11 runs lost an id or two more: the region's cut fell from 88% answered to 81%.
  A trial now needs ten silences, both links named, and a peer that keeps answering. It is made only in a mesh of up to 640; the stricter trial was not tried in a larger one. Groups were still named in 2 of about 340 runs of those days, at 50 and 200 routers, both with a region cut off.
- **Asking again** each peer that was heard while the paths failed, in case the groups still had one winner. Without it the four shapes that had been wrong did no worse on the first seeds, and a region's cut cost 2% fewer bytes, so it was dropped.
  That may have been too quick: in two of the three later wrong ids, both of one seed, the groups had met three seconds after the paths failed.
- Keeping a new link to another side before its trial showed no gain by itself on the first seeds. It stays, since the link could otherwise be given up in the middle of the trial.

**What it costs,** on seeds that guided nothing, together with the fix of [1084](bugs/1084-link-drops-a-doubt.md). Wrong answers were the same before and after.

| | Answered before | After | Bytes a second before | After |
| --- | --- | --- | --- | --- |
| The real day, 200 routers, 20 seeds from 22300 | 99.2% | 98.7% | 600 | 601 |
| With a crash of 10% | 99.0% | 97.7% | 659 | 664 |
| With reboots | 98.2% | 98.2% | 696 | 702 |
| With a random cut | 96.2% | 95.5% | 728 | 749 |
| With a region cut off | 86.4% | 86.9% | 778 | 792 |
| Swarm, 120 scenarios from 22000 | 84.0% | 83.2% | | |
| 254 from 2000000022400 | 81.6% | 80.8% | | |
| 182 of homes, from 8000000022000 | 75.7% | 72.5% | | |
| 176 of homes, from 8000000022400 | 75.7% | 72.3% | | |

Three ids that were lost at 200 routers were traced: each had a count widened by doubts, and no group was named. Why there are more of those is not known, and the loss among homes was not traced.
In each set of homes one scenario also had an overlooked router, such as 8000000022165, where none had before.
At 2,000 routers, one seed each of the crash and the region's cut gave the same figures as before.

## The second version

**The loss among homes is unsettled.** On the protocol of `05dba313` the first version answered 83.4% of 93 scenarios from 8000003100000, for 82.0% without it. It had been measured together with the fix of 1084, which may have been the cause; that was not tested.

Each wrong run was traced by the packets that crossed the last path. *Halves* are two groups of 16 with one path.

| Cause | Rule | What it gains by itself |
| --- | --- | --- |
| The only link was given up as spare, since a router keeps one gateway, and that place had gone to another | The first version's: a bridge is kept | With the next two, halves had no wrong id in 700 from seed 31020, for 14 |
| The path was used just after the others failed, under one winner, and no search tried it again | A router that is hemmed in asks again whom it has heard within E/2 | Not measured apart. `forty` at seed 31015 had six wrong ids, and has none |
| A reply from another side came to a router with ten links | It tries one such peer in a slot without a link | Found by reading, and not measured |
| One link was tried in a slot, so a bridge could wait for eight | All are tried at once, and a new one when it is made | `hears-amid-loss` at seed 31502; no rate |

**Two faults of the first version.**

- Once a third of the mesh was away, the rest passed for a group that depends on its bridge to a site of four, and refused every id for good. The far end now says if only a few are with it. `TestASmallSiteDoesNotSilenceAMeshThatHasShrunk` had no answer in 18 ids.
- Its field in the probe was not marked as added, so it took the place of the flag by which that message grows.

**What failed.**

- Trying every peer of another side. The replies of a trial began it again, and the days with a cut sent 38 to 43% more bytes at 200 routers.
- Trying every peer that answers an urgent search, for the first pass: 7 wrong in 250 runs whose paths fail in the last E/4, for 4.
- Trying five of those that answer the census. It did not mend the seed that it was written for.

**Scouts and outlets stay.** Scouts work in a mesh of any size, and only the outlets' sweep finds the last path of a site that has found itself. A rule to replace them was not built.

**Where most are behind NAT** `full-hubs` answered 1.7%, and must answer 85%. Routers there name groups of 8 to 32 that do not exist, with or without holding links. The first version was not played on it. Trying links only at a router that once reached a third of the mesh gave 22%. Two thirds gave 73%.

### Gain and cost

These seeds guided nothing. They were played before that last rule.

| Wrong ids and ids apart, of 500, seeds 31600 to 31649 | Before | After |
| --- | --- | --- |
| `halves` | 14, 23 | 0, 0 |
| `hears-amid-loss` | 1, 0 | 2, 0: both in the first pass, and one is [1320](bugs/1320-one-way-offers-raise-the-count.md) |
| `lossy-third` | 0, 1 | 0, 0 |

| | Answered before | After | Bytes a second before | After |
| --- | --- | --- | --- | --- |
| The real day, 200 routers, 40 s, 8 seeds from 31400 | 99.2% | 98.9% | 719 | 757 |
| With a crash | 98.9% | 98.7% | 738 | 777 |
| With reboots | 98.6% | 98.9% | 786 | 820 |
| With a random cut | 98.0% | 97.9% | 772 | 817 |
| With a region cut off | 94.6% | 95.0% | 824 | 900 |
| Swarm, 77 scenarios of up to 640 from 3100000 | 89.0% | 88.7% | | |
| 130 from 2000003100000 | 77.2% | 78.2% | | |
| 139 of homes, from 8000003101000 | 68.1% | 66.9% | | |

A group that was not there was named in one id each of 2 of those 40 days, both with a cut. The only wrong answers were before, in 2000003100122, which was not traced.

## Groups that were not there

**The trace.** Each router that named a group in `full-hubs` was logged, over six seeds. All that were read took themselves for dialable, though 97% are behind NAT: in a small mesh, greetings open many mappings.
Those that named a group of their own had once heard 103 to 110 contacts of 220 routers, and now reached 18 to 45. A link whose own links are behind NAT then passes for a bridge, and one link whose two named links answer makes the group pass for closed.
The rule of two thirds should have kept them out. But it compared with the last count, which the crash had brought down to 154, while the contacts once heard still included the dead.

**The mend** compares with the usual size. `full-hubs` then answered 100% on four seeds from 38500, and no group was named. The same held with no port for each peer, and with 70% behind NAT.

**It is a threshold, and no proof.** With 60 routers, 90% behind NAT, one router in four runs had heard 47 and named a group, at no cost in answers. Such routers also pass once the usual size has come down, and would then refuse at a further fall. That was not played.
A false group can only cause a refusal. In most of the traced ones the far end had found the link to be no bridge, so letting it object is the next thing to try.

**The bytes.** On the real day at 200 routers, six seeds from 38501, probes and their replies grew by 9.5 bytes a second, of 829, and all traffic by 11. One seed's total moves by -4% to +6%, mostly in mixing and sealing.
In one traced day, 83% of the slots in which a router was hemmed in were for reaching under two thirds of its contacts, mostly on lossy lines. Nearly all trials were theirs.
Making none on a line that loses over 20% saved 7% of the added probes in that day, or 0.1% of all bytes, so it was dropped: see [the patch](patches/failing-lines-try-no-links.patch). Sparing every lossy line would give up 732.

### As applied

On `49706036`, with seeds that guided nothing.

| | Before | After |
| --- | --- | --- |
| `halves`, 400 ids from seed 38600: wrong, apart, answered | 9, 17, 34 | 0, 0, 49 |
| `hears-amid-loss`, 200 ids: wrong | 2 | 0 |
| The real day, 200 routers, 18 seeds from 38710 and 38720: answered | 99.0% | 99.0% |
| Its bytes a second | 837 | 859 |
| 54 scenarios of homes from 8000003851000, of up to 130 routers: answered | 74.4% | 74.1% |
| 53 from 2000003851000 | 82.5% | 81.9% |

No day or swarm had a wrong answer. A region's cut at 700 routers, with seed 38700, gave the same report to the last digit. `full-hubs` answers 100% on its own 20 seeds.

Two days make up most of those bytes, and neither named a group. Seed 38711 sent 29% more, mostly doubts and mixing, and refused one id, as it did before.
Seed 38717 sent 13% more, with 44,000 added probes where the other had 8,000, and lost an id. Neither was traced. A bridge's word begins the far end's trial anew in each slot, which may explain the second.
