# 196: two routers with three addresses each never answered

Status: fixed.

**Found by** a model testing the core. One router joined another by its IPv4 and two IPv6 addresses, and none of 16 ids was answered.

**Cause.** A mixer chose its executors by address, so one process filled several places. It replied for one of them, and no majority was reached. In a larger mesh a family could be fewer than the five processes that the bound assumes.

**Fix.** A mixer meets each process once, and drops its further addresses for that pass.

**Test.** `TestARouterWithSeveralAddressesIsOneExecutor` in `internal/protocol/mixing`, with two to eight routers. The case passes on real processes.

**Cost.** None.
