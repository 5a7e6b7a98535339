# 942: a router served the mesh's answer though a joiner had shared its cut

Status: fixed with ties, in the simulator.

**Found by** a model running the swarm: `swarm:60219`.

**Cause.** The result lacked just one router that anybody had counted, so the router took itself to have been alone.

**Fix.** It refuses if more contacts answer it than the result counts, joiners included.

**Test.** None by construction; the seed is right now.
