# 900: a router goes on counting itself alone, on too few asks

Status: fixed.

**Found by** a model [reading the tests again](../second-reading.md), in the simulator only. A pair at 98% loss was wrong in 1 of 800 runs, for ten ids running.

**Cause.** A router asks hundreds of times before it first counts itself alone. After that one of the pair sent 12 probes an epoch, and the founder none. An unlucky router may answer for itself only after 24 in that epoch. So this part of 13 lies outside the stated limit. The answers say `partition`.

**Test.** `TestCase/cut-gives-way-to-loss`.

**Fix.** A router without replies sends three probes in every slot, to its last callers if it has no contact, and counts itself alone only after eight such slots of the epoch. That costs a lone router up to 36 probes an epoch.
