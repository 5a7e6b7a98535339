# 052: three routers, one with a fast clock, refused calm ids

Status: fixed.

**Found by** a model playing `clock-fast-few-left` under new seeds ([last-causes](../last-causes.md)). It had passed CI by its own seed.

**Cause.** A router kept as many votes as the last count had peers. After six of nine died, their old votes drifted along with the fast clock, and outvoted the living. So the fast router began its pass early, took the late hand-ins for trouble, and refused. Only a new count would have dropped those votes.

My first guess was that the drift passed for an overload.

**Fix.** It keeps no more votes than it has live contacts or links.

**Test.** `TestStrictLimit` plays 20 seeds. The mean of 100 went from 77.4% to 82.4%, and the least from 58.8% to 82.4%, which is all that a new minority can answer. It was not run on real processes.

**Cost.** None was seen.
