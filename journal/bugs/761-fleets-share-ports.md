# 761: Two tests or demos could be given the same port

Status: fixed.

**Found** by a model reading the tests for failures by chance. No run is known to have failed by it.

**Cause.** Each fleet took ports in a row from a random place among 16,384, and skipped only those in use at that moment. A port is unused until its node starts, and during a restart.
The rig's two tests each pick 54 in advance, so by calculation they overlapped in 1 run of 150. Four more packages run beside them.
Also, the socket that found a port free stayed bound in any child that was being started at that moment, until the child's exec.

**Fix.** A process has one `fleet.FreeAddress`. It takes ports in blocks of 128, and keeps the first of each bound, which shuts out other processes. On Linux it lets no child start while it tries a port.

**Test.** `TestAddressesAreDistinctEvenBetweenProcesses` and `TestAnAddressIsFreeAtOnceWhileChildrenStart` in `internal/fleet` each fail without their half.

**Cost.** One port in 128. The largest demo needs 14,000 of the 16,256 that are left.
