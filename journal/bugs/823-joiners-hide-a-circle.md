# 823: joiners make up for a second circle, and its routers are left out

Status: fixed.

**Found by** the homes' swarm, in 1 of 457 scenarios.

**How it showed.** Two mixers inside one LAN met only each other, and held five records. The other circle served an exact 15 of 20.

**Cause.** Circles find each other by a canvass, which is spared if the count is the last one. That had been 15, with five more joining.

**Fix.** A count is the usual one only if it is also within 2% of the last count and its joiners together. That run now refuses the id, and 150 seeds of its scenario gave no wrong answer, where 100 had given one. Four of them still overlook a router in a pass that nobody serves.

**Test.** `TestACountThatJoinersMayHaveMadeUpIsCanvassed` in `internal/protocol/mixing`.
