# 642: a quick restart behind NAT can stop a small mesh's answers for epochs
Status: open, tried.

**Found by** the swarm's scenarios with dates, seed 1500000503597, though it needs no clock fault. Two of six routers, most behind NAT, restart within a second. 19 of 100 runs then lack an answer two epochs later, and 84% are answered, against all without the restart. 3d43e06 has it too. No answer is wrong.

**Cause.** Not proved. In the trace, three routers mix but take no offers from two others, so they seem to believe wrongly that strangers can reach them. A new process can take a peer for a stranger that comes in through the old one's NAT mapping.

**Tried.** Taking no stranger's probe as proof in a process's first E/2 left 10 of 100 runs slow, and 89% answered. It mends only half, and delays that proof at every start, so it was not kept.

**Test.** `TestOpenQuickRestartBehindNAT` plays `quick-restart-behind-nat`, and expects the failure.
