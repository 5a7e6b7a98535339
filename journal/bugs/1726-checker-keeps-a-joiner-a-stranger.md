# 1726: the checker keeps a joiner for a stranger after it has met the mesh

Status: fixed. It was the checker's fault.

**Found by** the swarm, in `swarm:2000005300189`, at `7dd1ba56` and `98ab5e0e` alike: two replies of one router are convicted as another side's.

**What happens.** A router joins at 3.1049, and its only contact leaves at 3.1057 with its reply on the way. For that moment the joiner knows nobody, and the simulator records a cut. It has a round trip with another router by 3.1083, but the cut stays until at least 3.5.

**Cause, by reading.** `world.tell` looks at the strangers again only if a packet's receiver did not know its sender. The leaver's last packets can tell both ends of each other.

**Fix.** It looks again at every packet that crosses such a cut between two running routers. That only ends a cut sooner: from then on both must be counted together.

**Test.** `TestAPacketBetweenStrangersEndsTheirCut` in `sim` builds the history. It replaces an expected failure that rested on the one seed, which any redraw hid.
