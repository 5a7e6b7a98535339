# 944: a new router moved to the other side of a healed cut

Status: seen only with [ties](../ties.md), an engine that was rejected. The partial fix and its test below are in that patch alone. Its seed is right under the flood, played once. That does not rule it out, since the flood proved to have 941.

**Found by** a model running the swarm: `swarm:96784`.

**Cause.** It started just before the epoch, and met the other side within E/4 of that. So that side could count it, and it took a home there, while its first side had to count it.

**Fix.** It keeps a home that covers the epoch from its start. Its search for a mixer, and the first home after it has had none, can still lead abroad.

**Test.** `TestANewRouterKeepsAHomeOnTheSideThatItBeganTheEpochWith`.
