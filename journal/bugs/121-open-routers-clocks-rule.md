# 121: two open routers' wrong clocks ruled twelve behind NAT
Status: fixed.

**Found by** a model testing lines and NAT. After the two clocks stepped back an hour, the mesh served 8 of 14 without end.

**Cause.** A router behind NAT can ask only open ones, and its quorum shrank to fit. It saw two wrong clocks against its own and leapt, while the open routers, which heard others, did not.

**Fix.** A reply says how many clocks bear out the sender's time, and a router that doubts the time has its peers ask their links and callers afresh: see [steering and leaping](../steering-and-leaping.md).

**Test.** `TestCase/open-routers-clocks-wrong`: 9 of 20 seeds were wrong before, and none after. The reproduction passes on real processes. A first scenario, which put the twelve behind NAT only after they had met, showed nothing.

**Cost.** While such clocks stay wrong, each open router may ask up to 32 peers once a slot.
