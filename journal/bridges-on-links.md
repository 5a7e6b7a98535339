# Knowing a bridge before the pass

**Not applied:** it is [a patch](patches/bridges-on-links.patch), because it costs homes three points of their answers for no known reason. The suite of `internal/lab/sim` was not run to its end on it.

All figures are from simulated meshes. Nothing here has run on real processes.

**The problem.** Bugs [730](bugs/730-large-site-left-out.md) and [732](bugs/732-one-way-site-amid-loss.md). Two groups that one link joins are told apart from a cut only if a canvass crosses that link in the pass, under one basis. Loss, or giving the link up, prevents that now and then.

**The choice.** The link's ends find out between passes that it is a bridge, keep it, and each tell their own mixers how many routers depend on it. The patch adds the rule to the protocol's page. It turns wrong counts into refusals, and gets no more records across.

`TestBridges` plays 18 shapes for ten ids, and checks every router's answer. *Apart* is an answer for one group that the promises allow.

| Wrong ids, and ids apart | Seeds 22000 to 22029, all shapes, 5,400 ids | Seeds 22200 to 22239, which guided nothing, seven hard shapes, 2,800 ids |
| --- | --- | --- |
| Before | 11, 41 | 12, 16 |
| First draft | 1, 1 | |
| With a stricter trial | 2, 5 | |
| And without asking again, as kept | | 3, 2 |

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
