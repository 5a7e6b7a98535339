# 943: a side of three answered without the one that had given way

Status: fixed with ties, in the simulator.

**Found by** a model running the swarm: `swarm:95744`.

**Cause.** After a heal amid loss, one hub left the pass to the larger side. The other two should have refused on that side's canvass, but its pass failed and sent none.

**Fix.** A side also refuses if it is tied to more hubs of other sides than it counts.

**Test.** `TestOnlyTheSmallerSideOfAHealedCutHasMetMoreThanItself` tests the rule alone. The seed had been redrawn before this fix.
