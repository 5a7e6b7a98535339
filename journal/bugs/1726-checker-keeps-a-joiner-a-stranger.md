# 1726: the checker keeps a joiner for a stranger after it has met the mesh

Status: open. By its trace it is the checker's fault; no independent reading has confirmed that.

**Found by** the swarm, in `swarm:2000005300189`, at `7dd1ba56` and `98ab5e0e` alike: two replies of one router are convicted as another side's.

**What happens.** A router joins at 3.1049, and its only contact leaves at 3.1057 with its reply on the way. For that moment the joiner knows nobody, and the simulator records a cut. It has a round trip with another router by 3.1083, but the cut stays until at least 3.5.

**Cause, by reading.** `world.tell` looks at the strangers again only if a packet's receiver did not know its sender. The leaver's last packets can tell both ends of each other.

**Test.** None here: that seed is not convicted on the present code, for a reason that was not traced. It is with [the patch](../choosing-among-mends.md#what-landed), under the same checker, so the expected failure is there.
