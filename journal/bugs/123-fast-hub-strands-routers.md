# 123: one fast boot of the hub stranded the routers with unset clocks
Status: fixed.

**Found by** a model testing lines and NAT. The only open router rebooted an hour fast and was put right. The mesh then served 9 of 12 without end.

**Cause.** Of two times the later prevailed, so a router with one peer and no clock followed it forward and never back.

**Fix.** The better backed time prevails, and the later only in a tie: see [steering and leaping](../steering-and-leaping.md). A restarted router that remembers company also waits half an epoch for a vote before it offers its own clock as mesh time.

**Test.** `TestCase/hub-boots-an-hour-fast`: all 20 seeds were wrong before. None is now, and no id is lost. The reproduction passes on real processes. With the hub down for only 0.01 E, or with its disk wiped, the old rule did not fail in the simulator.

**Cost.** None that could be told apart from the design's.
