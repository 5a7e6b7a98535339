# 1210: a label outlasts its reasons

Status: open, not traced. The numbers are right.

**Found by** a model comparing builds with the swarm: `swarm:2000000022576`, at `e7a893e` and at `902dc3e`. Six routers still say `partition` two epochs after both reasons for it have ended.

Two more seeds of those runs were wrong on one build each, and are right at `902dc3e`, perhaps only because they were redrawn. 2000000022049 served another side's answer at `e1884a2`. In 8000000022143 a router counted only itself among 30, with the fix of 1084 alone.

**The other way.** In `swarm:9000002900003` at `c6760b3`, five of six routers say `whole`. That seed is right at `035e955`. Its history is wrong in 3 of 200 seeds from 29200 there, in 4 with the fix of 1085, and in 7 at `c6760b3`.

**Test.** None by construction, since the cause is unknown.
