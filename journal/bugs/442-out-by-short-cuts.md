# 442: short cuts put a router out, and its own side served that

Status: fixed.

**Found by** CI, in two seeds of `TestRace/one-way-after-flapping`, after other changes had redrawn them. `swarm:4142027` at `3d43e06` was the same.

**Cause.** Under a flapping cut, a router had one marked slot, and in another the winner in office of the wrong half. That proves a cut from the measure's side, but not from the routers of its own half, which were in and served the answer.

**Fix.** A shaken pass doubts a router that is out with no dark slot, and without another winner in two slots running.

**Test.** That race: 2 of 200 seeds were wrong, and none is. It was not run on real processes.

**Cost.** It answers 45.2% for 45.5%.
