# 3102: `day` and `month` hid an outage after fast clocks were put right

Status: fixed.

**Found by** a model testing the clients, on real processes. The clocks were three days ahead for some seconds. For the rest of the step both series showed 12 routers, though 7 were served.

**Cause.** So that a stale clock rewrites nothing ([119](119-unset-boot-erases-the-month.md)), only the last step or the one begun last took answers. Both were then the point in the future.

**Fix.** A step is closed only if its point is from the disk or a time service bore it out, and the next step has a point too. Even then it takes an answer whose time a time service bears out.

**Tests.** `TestTheSeriesShowAnOutageAfterFastClocksArePutRight` in `internal/history` fails without it, and `TestStaleClocksRewriteNoStepThatATimeServiceBoreOut` guards the other side. The finder's script passes.

**Cost.** An answer under a stale clock can lower the last point before a gap, or one that the same process made without a time service. After a restart without a time service, the steps that a fast clock ran through stay closed, which is 119's limit.
