# 018: a small mesh behind NAT answered wrongly though most clocks were right
Status: fixed.

**Found by** the simulator: 5 routers, 60% behind NAT, one clock in five wrong, in 1 of 1,500 seeds. It was never traced, and that seed no longer failed at 3d43e06.

**Cause.** Probably that of [121](121-open-routers-clocks-rule.md) or [123](123-fast-hub-strands-routers.md), which need the same shape of mesh. The evidence is the rate, not a trace.

**Fix.** [Steering and leaping](../steering-and-leaping.md).

**Test.** `tidepool-lab sim internal/lab/sim/testdata/cases/wrong-clocks-behind-nat.json --seed 9000 --seeds 1500` has 5 wrong seeds at 3d43e06 and none now. The answered share rose from 98.8% to 99.7%. CI has the cases of 121 and 123. Seen only in the simulator.
