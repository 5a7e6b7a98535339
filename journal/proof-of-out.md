# The proof of out

All figures are from the simulator.

## The problem

A router that has proof of a blur gives no doubt, so a false proof leaves a covered router out of an exact count. With [ties](ties.md), 24 witnessed asks over E/60 were proof, to any number of peers, and 48 without witnesses on a lossy line.
The blurs ask for more. In 5,300 new scenarios of the swarm three had a wrong count, all on slow and lossy lines ([940](bugs/940-slow-lossy-line-passes-for-a-cut.md)).

## The argument

Asks to routers that were running went unanswered. Either a cut did that, which is a blur at any length, or loss did.

| Loss | Why the router may be out |
| --- | --- |
| Up to 30% | It may not, but 24 in a row are lost once in ten million times |
| Over 30% | It was unlucky, if they went to three peers over E/12 of the epoch |
| Up to 60%, with fewer peers or less of the epoch | It may not, but 80 in a row are lost once in a million times. So are 80 + 17k with k replies |
| Over 60% | Its line was poor, if that was at the end or for E/12 |

`coverage/silence.go` is that table. The 80 asks also stand for "or all peers", so no rule needs to know whom a router can dial. The odds are for one run of independent losses, not for an epoch of a whole mesh.
A pause counts only if it began by the epoch's end. A silence holds back the doubt only if it would be proof once witnessed, or has lasted E/4.

## What it took to make that cheap

Most blackouts that matter straddle an epoch's end, so they need the 80. The real day at 40 s: 200 routers for 100 epochs of seed 8300, one of which loses 90%, and 4,000 for ten of seed 8301. Each row adds to the one above, and each figure is one run. From the fourth row on, doubts were counted from the trace, by which the first has 6 at 4,000.

| | 200: answered, doubts, B/s | 4,000: the same |
| --- | --- | --- |
| Before | 99.5%, 1, 528 | 100%, 4, 177 |
| The firm proof, with 1,200 asks an epoch in a silence near the end | 87.9%, 31, 580 | |
| A line that falls silent again asks one peer only, whose one reply witnesses all | 94.5%, 17, 529 | 94.7%, 15, 199 |
| The asks near the end double in each round; the one peer only after two silences with few replies between | 96.0%, 12, 536 | 100%, 5, 178 |
| Replies may lie among the asks | 99.0%, 4, 535 | |

We had guessed that the extra asks would cost the bytes. They cost 1 B/s, and the other 21 went with the doubts and the lost id.

## The swarm

The same 2,100 scenarios of up to 40 routers from offset 90,000, in the plain, upkeep and homes families. "After" also has the surveys at bridges and the mended checker ([945](bugs/945-checker-joins-two-lans.md)).

| | Wrong | Slow | Answered |
| --- | --- | --- | --- |
| The flood | 4 | 28 | 84.6, 86.9, 77.2% |
| Ties before | 5 | 28 | 87.2, 89.5, 81.8% |
| Ties after | 5 | 40 | 87.3, 89.4, 80.9% |

So the rate has not fallen, but the causes are others: one is [944](bugs/944-new-router-moves-to-the-other-side.md), and four have groups that few paths join.
Before the change, ties counted 89.8% of the borderline routers among 4,000 and 66.6% among 200, against the flood's 86.4 and 62.9%. In the drafts that were measured it moved by under a point.

Then 10,000 new scenarios of all six families from offset 500,000, with the checker's excuses since `612102d` switched off, but for `covers_this_router`. Ties lacked the fix of 944.

| | Wrong | Overlooked | Slow | Answered |
| --- | --- | --- | --- | --- |
| The flood | 8 | 3 | 71 | 85.7% |
| Ties | 9 | 3 | 66 | 87.2% |

## What is left, in order

1. Trace those nine. Counts: `swarm:1000000519889`, `2000000516128`, `8000000502001`, `8000000506944`, and with the flood `2000000510384` and `8000000504226`. Labels and `joining`: `2000000508736`, `9000000500720`, and with the flood `9000000510128`. Overlooked: `508977`, `524577` and `8000000508528`.
   Then the wrong answers where few paths join groups: `swarm:8000000091376` (two sole mixers sight each other, and one result is served), `2000000096801`, and the `joining` of `2000000098545` and `8000000098449`. In `8000000093570` two routers that have both moved count only themselves, under the flood too. Later changes redraw these seeds.
2. One in twenty scenarios with LANs is slow to recover. In the one that was read, LANs that cannot dial each other drafted bridges for ever, and those mixed although they could not dial the other mixers.
3. The rest of 944, and whole histories that show 942 and 943 by construction.
4. Paths by which a covered router can still be out, for which bug 1 stays open:
   - Three slow replies of four pass for a poor line, however short the spell, and so do the submission's own counts of late replies.
   - The proof of a cut takes 24 asks if four replies of the router's own side lie among them, or if the process has never had a reply. That is likelihood, and no blur.
   - A router gives no doubt while it waits for witnesses, who may turn out to have been paused.
   - A seal does not wait for a router that it has not heard.
   - A full queue does not lose packets independently.
5. Play a blackout at an epoch's end, and a line that loses 90%, on real processes.
