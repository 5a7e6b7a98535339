# 361: when two uncounted sides merged, the smaller could keep its winner

Status: fixed.

**Found by** a model running CI after a redraw. Four routers answered two ids in place of six and their joiners, in about 1 run of 150 before the redraw too. It was seen only in the simulator.

**Cause.** A winner grades its side by its last urgent search. This one had kept three of five links, had made none, and so ranked as a whole mesh.

**Fix.** Without such a search, a router of a small mesh goes by its contacts once most are silent.

**Test.** `TestRace/joiners-fill-a-former-minority`, whose seed 61 showed it.

**Cost.** None in 120 runs of 16 routers with churn and 80% behind NAT.
