# 1584: a pair that keeps its link is left out of a minority's count

Status: open. It is a wrong answer.

**Found by** the model that mended [1412](1412-a-squeeze-multiplies-packets.md), in one of ten new seeds of the storm with 6,000 routers: `load/storm.json` with `machine:27-29` cut off, and `--epoch 48s --epochs 2 --seed 44507`.
The minority serves a count of 597 for the epoch from 1 to 2, where 599 ran and were connected.

**What the trace shows.** The cut at 0.34 leaves routers 3238 and 5188 linked only with each other. Five routers of their side answer their probes by 0.67, but none becomes a link.
From then until 1.0 they send 19 probes in all, none to their own side. Their first beats from it come after 1.08, so the epoch's history begins with three slots apart.

**Inferred.** Those five were not able to mix so soon after the cut, and only a router with no working link takes any peer. The pair's own winner was then in office, which a judge takes for proof of a cut. Why the search slowed is not known.

`7dd1ba56` is right on that seed. The fixes since change receipts and doubts in this scenario, and no rule of searches or links, so the fault is taken to be older. No run has shown it there.

**Test.** None yet.
