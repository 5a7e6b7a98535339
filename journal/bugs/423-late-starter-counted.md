# 423: a router that restarts beside a slow clock can be counted an epoch early
Status: open, not tried.

**Found by** the swarm's scenarios with dates, in 1 of 3,493 (seed 1500000301193). Two routers restarted together 0.042 E into an epoch, one with a clock 3 s slow. The other was counted, half a second outside the blur. The shrunk scenario shows it under 2 of 40 seeds, as it does in `f2d43e0`.

**Cause.** Not traced. A router dates its start again only if its first vote moves the clock, and not when later votes steer it, which is the suspect.

**Test.** `TestOpenWrongAnswer` plays `restart-beside-a-slow-clock`, and expects the failure.
