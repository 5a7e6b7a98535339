# 1680: a majority leaves out a pair that finds it late

Status: fixed. It was a wrong answer, shown only by construction.

**Found by** the model that mended [1584](1584-a-pair-misses-its-minority.md), with that bug's test on a side of 70 routers in 100.
A cut leaves two of them linked only with each other, and no probe passes between them and the rest for nine slots. The side counts exactly 68.

The test drops those probes, in place of a search that gets no turn. No simulated queue has done this to a majority, where most probes find a peer.

**Why 1584's rule stops at half.** A history of such a pair is that of any router which is back from a cut. A majority that doubted those would lose its answers after every heal.
The rule also leaves out sides that have lost 24 routers or fewer.

**Fix.** Another winner is no proof for a slot at whose end the router lacked links, and its search had neither gone round nor any budget. Such a pair is doubted. [1681](1681-a-piece-behind-a-queue-ignores-another.md) makes it rarer.

**The first test was wrong.** It dropped the pair's probes and let its search finish. No packet then passes, so both ends see exactly what a cut of nine slots shows, and that puts the pair out.
`TestAMajorityDoubtsAPairWhoseSearchWasHeldUp` drops the same probes and also takes the budget away. Without the fix it counts 68 of 70, at one of its four lengths.

**Cost.** A few routers that are really cut off, and never get to search, are doubted at the heal. That was not measured by itself.
