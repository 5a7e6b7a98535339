# 422: a router that lost its line as the time arrived kept the stale one
Status: fixed.

**Found by** the swarm's scenarios with dates, seed 1500000001392. All clocks were a day slow, one router was cut off, and all were set. With a right clock it served ids of the day before.

**Cause.** A slot after a step, the router's own votes judged its clock, on the assumption that they had been renewed by then. Without a line they had not.

**Fix.** Only votes taken since the step do.

**Test.** `TestAClockThatWasJustSetIsNotOutvotedByOldVotes`. Not played on real processes.

**Cost.** None measured.
