# How the checker decides what is wrong

## The problem

A blur makes the truth a set: with k blurred nodes there are 2^k right answers. A checker that takes the range of each
number over that set passes an answer that has a node in the count and not in the mean, which the promise forbids.
A checker that lists the set cannot grade a crash of 10% of a large mesh.

## What I chose

Both, in order. The range of each number comes first: it is cheap and gives the clearest message. Then, for up to 64
blurred nodes, a depth-first search looks for one set of whole nodes that explains everything. It prunes on the model's
counts, which nearly identify a record. It gives up after 50,000 steps and lets the ranges stand. The same search, with
the suspects made optional, names the missing and extra nodes of a wrong answer.

The truth is summed in double-length floats. The protocol's intervals are often a few roundings wide (the worst error
on the benchmark is 2e-16), so a plain sum would have graded its own rounding. Exact fractions serve in the tests only.

An answer is graded once for each side that served it, so nodes cost a map look-up each and the rig's histories can
name an answer instead of holding it.

The two-epoch promise has no check of its own. An unexpired answer's epoch began at most two lengths ago, so it follows
from coverage and expiry, and both are checked.

## Mistakes

- **Too lenient after a short cut.** A node that was cut off only briefly may serve the other side's answer, so I let it
  be graded from either side. But seen from the minority, the whole majority is blurred, and so after any short cut any
  subset passed. The unit test for a cut and a pause that add up to over E/4 caught it. A node may now borrow only the
  view of a side at least as large as its own.
- **False expiry.** The first swarm reported 11 of 789 scenarios as serving expired answers. In the cases I read a
  paused node had woken with a finished result, which it offered only by id. The simulator had recorded it as the newest.
- **No side for a newcomer.** A process that restarted during a cut and first heard from anyone after the heal was held
  to its router's side in an epoch that it never saw. It is now held to the side it is on when it gets the answer.
- **Scenarios that missed.** I first timed the crashes of `crash-in-pass` just after the blur, at 0.04 after the end.
  They passed, and passed just as well with recovery broken on purpose: at 60 ms a hop the fold is over before the
  epoch ends. Moved into the fold, the same sabotage gives 1,990 wrong answers of 7,428. Broken doubt shows in
  `crash-family` (189 of 2,462) and not in `crash-half`, where I had expected it.

## What it found at once

The first swarm, of 10,009 epochs on the first protocol that compiled, had 66 other failing scenarios of 789: flapping
cuts whose pieces were each under E/4, partition labels that were missing, and labels that never cleared after a reboot wave.
The benchmark at 200 nodes had shown none of this.

## Five excuses, reviewed

Late swarm failures led to five changes that each made the checker ask less. A model that had not written them reviewed them.
It played each scenario once and graded it with every rule on and off, on two samples: seeds 1 to 3,169, and the 2,009 seeds
from 3,001 to 50,301 that have at most 12 nodes and mix moves, wrong clocks or joins with other faults.

| Rule | Applies, in each sample | Fails without it | Verdict |
| --- | --- | --- | --- |
| Islands are a cut | 2, 0 | 0, 0; seeds 8584, 11597, 18430 and 29109 do | Kept |
| Joiners that met only joiners | 2, 15 | 0, 7 | Given an end |
| All routers have moved | 8, 88 as first written; 6, 58 now | 4, 20 | Narrowed |
| A side cannot miss who joined behind a cut | 1, 7 | 0, 0 | Removed |
| No recovery under wrong clocks | 4, 18 | 0, 1 | Replaced |

- **Islands.** The old checker wanted two routers with no path between them to count each other. The new cut also forbids it.
- **Joiners.** A router whose only contacts never reached the mesh has not joined. But the excuse depended on what the protocol
  sent, so one that stopped calling a working seed would have been excused for good. It now ends once a way in has stood open,
  which happened in neither sample. The old demand was not quite impossible: in seed 29356 the joiner in the middle could have
  passed its seed on before it died.
- **Moves.** A lone survivor that has moved cannot tell itself from one of two that have, and two must not each count 1. The first
  rule excused any mesh whose routers had all moved at some time, even epochs apart. Now an address that a peer had time to learn is no excuse.
- **Joined behind a cut.** Seed 11941, which prompted it, passes without it, and it changed no grade. It also judged a whole side
  by its lowest-numbered member, running or not. The case may be real, but it can come back with a seed that shows it.
- **Clocks.** In seed 21968 both nodes did recover, under ids an hour off. Only the id was too much to ask, so the answer is asked for again.

The stricter rules failed no further seed. On the 980 scenarios of up to 50 nodes among seeds 1 to 1,095, broken recovery, doubt and entry
were caught in 41, 50 and 980 scenarios, with the same numbers of wrong answers before the five changes, with them, and now.
