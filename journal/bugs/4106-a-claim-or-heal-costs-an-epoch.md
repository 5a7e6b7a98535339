# 4106: among seats, a heal or the loss of a seat's keepers costs up to an epoch

Status: open.

**Found by** the bad days and the scenario files.

**Cause.** At a heal the smaller ring resigns at once, and its routers are joining the larger for an epoch. [Seats](../seats.md#not-built) says what answering on would take.
If all keepers of a seat die, its routers can take over E/4 to be held again. They are then doubts for an epoch. A rolling restart takes keepers faster than they are replaced, so it forces such claims too.
The files under this number were sorted by their faults, and not traced.

**Test.** `TestScenarioUnderSeats` expects the files of `underTheirFloors` to miss them.
