# 050: an upgrade of hundreds of routers on one machine swamps it

Status: open, tried.

**Found by** a model running the audit's `large-upgrade` ([audit](../audit.md)). Three runs stalled with 280 new routers beside 420 old, and one never recovered.
At `f5607d7`, under seed 77310562, it stalled there again, and gave no answer in the 3.6 epochs after all 700 restarted.

**One cause.** Each series of stalls began at a pass in which all routers of a side were joiners. No mixer then has a measure, so none has a pass, and none replies.
Each joiner sent all its copies, asked for invitations and probed its line: 160 packets in two slots, where 25 are usual. The queue broke the links, and that spoilt the histories of the next ids.

**Fix,** in part. A joiner stops after two rounds if its side's winner is young too (`Client.amongJoiners`). It goes on if an older winner reaches it, and still gives its last word.

| Change, with 700 routers restarted on one simulated machine | Answered |
| --- | --- |
| None | 9% in 8 seeds |
| Such a joiner retries as slowly as a crowded router | No change in one seed |
| **It stops** | 96% in 8 seeds |

**Not chosen.** A mixer without a pass could refuse the joiner, as was tried for [49](049-overload-does-not-drain.md). But that mixer may only have missed a flood, and the joiner would be missing from `joining`.

**Cost.** None was seen: 222 swarm scenarios answered 85.5% for 85.4%, with no wrong answer.

**Left.** At `cedb2af`, under another seed, the 700 real processes answered every id that followed the restart of all. But the wave of 280 still stalled the machine five times, and cost both sides four ids.
That was not traced, and the 420 run the old program. With the new one on both sides, 12 simulated seeds answer 29% of the first three ids.

**With [the back-off](../storms.md),** in mid-work, five seeds answered 38 to 100% of the first three ids, 81% on average.

**Test.** `TestAnsweredShare/all-restart-on-one-machine` in `internal/lab/sim`. `TestOpenMissingAnswer/50-` is expected to fail.
