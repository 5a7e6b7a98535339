# 1380: a router behind NAT that no contact answers is left out

Status: open, not traced to its cause. The checker finds a wrong count.

**Found by** a model checking [the mends for sick machines](../sick-machines.md), with them: `swarm --max-nodes 100 --epochs 1 --seed 3401794`. 64 answers lack router 48, and say `partition`.

**What is known.** That router joins behind NAT amid 75% loss, and is paused for 2.6 epochs while most of the mesh dies. From then on it gets no packet. After four beats it sends only probes, so no rule about doubts comes into it.
One of those that it probes is alive, but behind NAT too. If it knows nobody that it can dial, it is a side of its own, and the checker is at fault.

`05dba31` is right on this seed. Of 30 seeds of the same scenario, 3401817 is wrong before and after, as `inconsistent`.

**Test.** None.
