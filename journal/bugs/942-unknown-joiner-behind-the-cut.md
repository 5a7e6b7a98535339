# 942: a router served the mesh's answer though a joiner had shared its cut

Status: seen only with [ties](../ties.md), an engine that was rejected. The fix below is in that patch alone. It has not been looked for under the flood. That does not rule it out, since the flood proved to have 941.

**Found by** a model running the swarm: `swarm:60219`.

**Cause.** The result lacked just one router that anybody had counted, so the router took itself to have been alone.

**Fix.** It refuses if more contacts answer it than the result counts, joiners included.

**Test.** None by construction; the seed is right now.
