# 4105: in a small mesh of seats, one router costs everyone ids

Status: open.

**Found by** playing the scenario files on seats, whose floors were set for the mixers.

**Cause.** One router in doubt makes a small mesh's bounds too wide. A router that misses its acknowledgements is a doubt before it has evidence of its own fault.
A mesh of two has no majority of keepers while one restarts. [Who was connected](../who-was-connected-among-seats.md#what-is-left) has the causes on the real day.
One late reply makes the proof of being alone take four epochs (swarm seed 2050987 may be that). Only a seat's first keeper calls a seed in calm, so a hub behind a balanced address is never found. Neither has a test.
The files under this number were sorted by their names, and only `tiny-2` was traced.

**Test.** `TestScenarioUnderSeats` expects the files of `underTheirFloors` to miss them.
