# 4106: among seats, a cut or the loss of a seat's keepers costs up to an epoch

Status: open.

**Found by** the bad days, the scenario files, the real day at 100,000 and [500 machines](../seats-on-500-machines.md).

**Cause.** A router that has no proof of its ring for E/4 is a doubt for an epoch. After a cut, or a crash of all keepers, the repair takes about that long.
A seat with two dark keepers is founded anew, which costs the whole mesh four ids. The files under this number were sorted by their faults, and only `crash-mixers` was traced.

**Tried.** See [receipts and returns](../receipts-and-returns.md#what-failed).

**Test.** `TestScenarioUnderSeats` expects the files of `underTheirFloors` to miss them.
