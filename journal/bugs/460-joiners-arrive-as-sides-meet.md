# 460: joiners served an answer that had them, and lacked the routers that they had joined

Status: fixed.

**Found by** a model working on the label, in the simulator: 12 of 60 seeds.

**How it showed.** Two routers join one side of a cut, which heals as the next epoch begins. The other side's winner prevails, and that epoch leaves the first side out, as it may. The joiners were counted, and served it, though they had been with the missing routers all their lives.

**Cause.** A process keeps a winner for the slot of its start only if that one is in office. Their side was holding an election, so nothing showed where they had begun.

**Wrong guess.** That the sides had not met. They had one winner within a slot.

**Fix.** Such a router remembers the older router's rank that it heard, and refuses that one result if its side held no election then. It is still counted, which its short spell allows.

**Test.** `TestCase/joiners-arrive-as-sides-meet`: 4 of 20 seeds wrong before, and none after. The finder's file passes 200 seeds. It was not run on real processes.

**Cost.** That case answers 72% for 73%.
