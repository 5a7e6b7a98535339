# 940: a slow and lossy line passed for a cut

Status: seen only with [ties](../ties.md), an engine that was rejected. The fix and its test below are in that patch alone. Its seed is right under the flood, played once. That does not rule it out, since the flood proved to have 941.

**Found by** a model running the swarm: `swarm:2000000080528`, `8000000081119` and `8000000080122`.

**Cause.** A line that loses 35 to 50% and holds packets for E/33 brings only old claims, so its span breaks while replies still come. Any 24 lost asks then proved a cut, though they were not running. In the third seed a silence that proved nothing held back the record and the doubt.

**Fix.** See [the proof of out](../proof-of-out.md).

**Test.** `TestASlowAndLossyLineIsNoCut`.
