# 139: small sides that were reconnected each answered for itself

Status: fixed.

**Found by** a model checking histories. Of 160 real processes, 50 pairs were cut off and later joined two by two. For an epoch that began 0.28 E after that, routers served 2 where the truth was 4.

**Cause.** A router recalled 12 silent contacts a slot, half of them at random. Two pairs among 158 missed each other for E/4 about one time in six, and nothing bounded the wait. Once they had met, the smaller was out by proof of another winner.

**Fix.** Finding each other within E/4 would take 160 probes a slot in the largest mesh that must, so the side takes longer and refuses meanwhile.

- A router with under six live contacts goes round all of them in nine slots. Sides whose cut ended before an epoch thus have one winner by its end. A router whose rations stop the round is not thorough.
- A side of under a quarter of a mesh of up to 640 doubts a router that was apart as the history began, since nobody knows when its path opened.

**Test.** `TestCase/small-sides-are-reconnected`, with pairs and single routers: 1 of 6 seeds wrong before, and 0 of 40 after. In the finder's script 96 of 100 routers answered that epoch, and all the next, each with 4.

**Found on the way.** Two epochs after a launch, two of the 160 did not know each other yet. A router of a small mesh now takes up to 18 more samples, one a slot, while its table is short of the count.

**Cost.** Such a router sends a ninth of its contacts a probe in each slot: 18 for 12 among 160, and 72 among 640. The case answers 88.0% for 90.7%. A small minority refuses up to two ids when a router returns to it. Majorities are not affected.
