# 943: a side of three answered without the one that had given way

Status: seen only with [ties](../ties.md), an engine that was rejected. The fix and its test below are in that patch alone. Its seed is right under the flood, played once. That does not rule it out, since the flood proved to have 941.

**Found by** a model running the swarm: `swarm:95744`.

**Cause.** After a heal amid loss, one hub left the pass to the larger side. The other two should have refused on that side's canvass, but its pass failed and sent none.

**Fix.** A side also refuses if it is tied to more hubs of other sides than it counts.

**Test.** `TestOnlyTheSmallerSideOfAHealedCutHasMetMoreThanItself` tests the rule alone. The seed had been redrawn before this fix.
