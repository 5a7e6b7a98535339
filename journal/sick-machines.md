# A few full or stalling machines must not withhold the answer

**The problem.** 300 real machines answered 36% ([1240](bugs/1240-doubts-outlast-the-attempts.md)). All figures here are simulated, at a 48 s epoch, with the files of `internal/lab/sim/testdata/open`.

## Finding it

A model built the simulator to print each term, doubt, verdict and queue. It read the lost passes of `full-machines` at a `spread` of 0.66, and of `one-machine-too-slow`, from seed 34000.

- Nearly every lost pass had a machine that stayed full for 5 to 15 s. It need not be slow: it had drawn mixers with 300 to 1,000 routers between them.
- Only half of the routers took their turns, so each mixer had about 120 routers. Under an even loss, and above all in a young mesh, it is chance whose line seems as clean as its links'.
- Most doubts that stood in a last attempt were of records that a mixer held. A withdrawal goes once from a mixer to each executor, and a full queue drops it.
- Real machines stall, and hardly drop. `sick-machines` stands in for that, with a tenth of the machines sick where the rig had 1 to 2%. Its passes were lost to the doubts of routers that had stalled, and may be left out.

## What was kept

| Change | Gain, on seeds from 34000, which guided it |
| --- | --- |
| A doubt names its router's family, and its keepers ask those for the record | By itself none: 88.6% before and after on `one-machine-too-slow`, 14 seeds. That first form left out mixers that have an heir. They still gossip until Close, so now they ask too; that form was not measured alone |
| A little loss costs no turn if a third of the links have some | With no test of loss at all, and the first form above: 98.9% over 19 seeds, and 4 s of full queues in a run for 13. The rule as kept was not measured alone |
| A stalled router is in or out, and a stalled judge doubts nobody | `sick-machines`: 15% over seven seeds, 71% over five |
| A further attempt that only listed doubts spoil is sealed | Shown only by its test. Such passes used to end after 22 s, too late for up to 16% of the routers |

All four together, on seeds that guided nothing:

| Answered | Seeds | `05dba31` | With them |
| --- | --- | --- | --- |
| `full-machines`, `spread` 0.66 | 14 from 34100 | 83.9% | 97.9% |
| `full-machines` as it is | 3 from 34200 | 39.7% | 66.0% |
| `one-machine-too-slow` | 28 from 34100 | 85.7%, and 34115 is wrong | 95.7% |
| `sick-machines` | 4 from 34200 | 20.5% | 63.3% |
| The swarm, up to 150 routers | 478 from 3400000 | 86.4% | 86.4% |
| Its scenarios with a pause or starvation, up to 100 | 265 from 3401000 | 85.5% | 85.7%, and one is wrong ([1380](bugs/1380-joiner-behind-nat-loses-its-contacts.md)) |

No other run was wrong. Four bad days of 10,000 routers, one seed each, answered no less, and sent 3 to 4% more bytes. In swarm seed 3400250 the last router left now keeps searching, where it answered for itself; that was not traced.

## What failed, and wrong guesses

| Tried | Result |
| --- | --- |
| No turn after a queue in the last epoch | 31% for 89%. A short queue shows nearly everywhere, and the few mixers that are left fill even fast machines |
| A turn for every line that loses under 5% | The real day at 3,000 sent 202 B/s for 185. With half of the links lossy as the condition, 188 |
| Excusing only a stalled router that has a whole family and prompt links, and leaving the verdicts | 22% for 15%. Many have found no mixer |
| That the fix of 1084 sends no withdrawal to the executors | It does. Its cost was not explained: the same code answered 67.5%, 79% and 84% on three sets of seeds. An executor that first gets a withdrawal as a copy does not pass it on for the doubt that it has copied itself, which touched 34 of 306 doubts in third attempts |

## Left

- Healthy mixers take the calls that waited for a full machine for a queue of their own. The second attempt then runs at the longest hop, and there is no third. That is about half of the passes still lost.
- A mixer that stalls anew in each attempt spoils each. Lines that reach its heir only in the second attempt call for a third.
- A router behind a queue that has not stalled can still be doubted by its judge.
- A router that stalled together with all others is excused too. If its record does not get through, the count is lower where it used to be refused.

## Since then

The figures above are from before the fix of [1430](bugs/1430-stalled-strays-hide-a-site.md), which took `sick-machines` from 83% to 33% on two seeds.

With [the firm proof](firm-silence.md), more doubts are given aloud and withdrawn, and seed 2 of `load/storm` sent 86.8 packets where its test allows 85.2. Over half of that pass's doubts were withdrawals.

| Option, on that seed | Packets | Answered |
| --- | --- | --- |
| No repeats behind a queue | 87.0 | 95.7% |
| Two rounds for three | 84.6 | 92.9% |
| **One withdrawal to each keeper in a round, however many doubts it got** | 85.0 | 95.7% |

That leaves the test next to no margin; [1412](bugs/1412-a-squeeze-multiplies-packets.md) is the cause.
