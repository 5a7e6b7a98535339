# 423: a router that restarted beside a wrong clock was counted an epoch early or late
Status: fixed.

**Found by** the swarm's scenarios with dates, in 1 of 3,493 (seed 1500000301193). Two routers restarted together 0.042 E into an epoch, one with a clock 3 s slow, and the other was counted. The model that traced it found the reverse too: beside a fast clock, a router that had run for the whole epoch was left out.

**Cause.** The first reply came from the other starter, which had only its own clock. The router dated its start by that vote. Later votes steered its time right within milliseconds, and the date stayed.

**Fix.** For its first E/4 a process dates its start anew whenever steering has moved that by over E/120. Later steering may be the drift of its own clock, which would misdate the start in turn.

**Not built.** Ignoring the votes of peers that have had none themselves: a mesh that boots all at once has no others, and a peer that took such a vote passes it on.

**Tests.** The case `restart-beside-a-slow-clock`, and the races `start-beside-slow-clocks` and `start-beside-fast-clocks`. Runs with a wrong answer, in the simulator:

| Scenario | Runs | Before | After |
| --- | --- | --- | --- |
| The shrunk seed | 60 | 5 | 0 |
| Three of eight restart, two of them 4 s slow | 60 | 41 | 0 |
| The same, 4 s fast | 60 | 39 | 0 |
| Random sizes, errors, moments, loss and delay | 600 | 15 | 0 |

**Cost.** No bytes. The 600 runs answered 93.8% before and after.
