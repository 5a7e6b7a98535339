# 642: a quick restart behind NAT can stop a small mesh's answers for epochs
Status: narrowed. One such restart in five still costs the first id that should count the restarted routers again.

**Found by** the swarm's scenarios with dates, seed 1500000503597, though it needs no clock fault. Two of six routers, most behind NAT, restart within a second. 19 of 100 runs then lack an answer two epochs later, and 84% are answered, against all without the restart. 3d43e06 has it too. No answer is wrong.

**Cause.** Not proved. In the trace, three routers mix but take no offers from two others, so they seem to believe wrongly that strangers can reach them. A new process can take a peer for a stranger that comes in through the old one's NAT mapping.

**Tried.** Taking no stranger's probe as proof in a process's first E/2 left 10 of 100 runs slow, and 89% answered. It mends only half, and delays that proof at every start, so it was not kept.

**Test.** `TestCase/quick-restart-behind-nat`.

**The cause was another.** Taking no stranger's probe for proof, or checking again after a failed pass, changed none of the 26 slow seeds of 200. The answer after the restart counted four, with two joining. A router behind NAT with three links then took itself to be linked to all, and mixed. The passes failed, so the count stayed four.
Joiners now count toward that size. One seed of 200 is still slow, and was not traced; 95% are answered, for 87%.

**What is left,** traced in seed 900003. The restart falls in an epoch's last E/4, so that epoch's answer has a count of four and no joiners. Three routers behind NAT, with three links each, take their turns on that count. The next answer shows the joiners, but the turns are taken by then, and the three cannot reach each other.

**Tried.** An idle mixer gave up its turn if it no longer passed for reachable. Of 300 new seeds, 33 lost that id, for 54. But among 230 scenarios of homes, 56 calm ids were refused for 45, so it was not kept.

It shows in `TestOpenRefusalsAfterAFault/642-` in `internal/lab/sim`, expected to fail.
