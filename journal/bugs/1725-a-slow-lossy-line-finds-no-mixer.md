# 1725: a slow line that loses packets finds no mixer

Status: fixed. It cost the mesh an id, against promise 6.

**Found by** `TestCase/outlier-on-a-poor-line`, in 3 of its 20 seeds, after other changes had redrawn them. Of 100 seeds, `7dd1ba56` lost one such id.

**What happened.** The line had only lately gone bad, so the router knew that it was slow but not that it lost half. It sent single requests, 25 in all in the traced run, and its doubt stood as a stray's.

**Fix.** Once the pass has begun and four rounds have brought no reply, such a router sends three copies, unless its queue is shared or it is in a blur.

| Rule | Answered, on those 20 seeds | `swarm:3` |
| --- | --- | --- |
| None | 96.7% | Passes |
| After four rounds, on any slow line | 100% | Fails |
| **After four, if the fault is the line's own and no blur** | 100% | Passes |
| That after seven | 96.7% | Passes |

The last column is luck: see [1582](1582-a-building-returns-in-a-hand-in.md).

**A second form** failed `ten-slow-and-lossy-1000` in over half of its redraws. A line's loss is not reckoned in slots with a queue, so three that lost 50% took it for 0 to 4%. They sent single requests, and ignored invitations whose grant was lost.
Such a router now takes itself for lossy once a mixer has had all of its tries without a reply, and answers each invitation. That scenario then answered 99.8% on 40 new seeds, and about 4% of its redraws fail.

**Tests.** `TestCase/outlier-on-a-poor-line`, and the floor of `ten-slow-and-lossy-1000`. Neither shows the bug by construction.
