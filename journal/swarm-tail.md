# How to work on failures that come once in a million epochs

**The problem.** The target is no wrong answer in a million swarm epochs. A million costs about four core-hours and shows one or two failures, each of another kind.

| Commit | Fresh epochs | Wrong scenarios | In a million | Of those, not labels |
| --- | --- | --- | --- | --- |
| `5c0c200`'s protocol, with two checker fixes | 5.3 million | 14 | 2.7 | Not counted |
| `10ea4d9` | 14.4 million | 24 | 1.7 | 11 |
| `b3adf96`, with a stricter checker | 4.8 million | 9 | 1.9 | 3 |
| `acf0e21` | 5.5 million | 9 | 1.6 | 1 |
| `9a4984b` | 6.7 million | 9 | 1.3 | 2 |

The checker changed between the rows, in both directions, and with nine failures a row the last four rates cannot be told apart.

**Wrong guesses.**
- That a clean million shows the target met. At `10ea4d9` the first 1.3 million fresh epochs had none, and the next 14 had 24. The first million is clean now too, and we do not count that as done.
- That fixing every seed of a run would halve the rate. Each new run brought new kinds.
- That a rare seed is a rare fault. [Several](silences.md) failed every second time once shrunk; the swarm had only been slow to draw them.

| Way to look | What it gave |
| --- | --- |
| Shrink a seed, and run the file under hundreds of seeds | The only proof that a fix works. The best files are in `testdata/races` |
| Draw only meshes of up to 12, or only some verbs | Eight times as many of those scenarios for the same time |
| Give every scenario 650 to 780 nodes | 16 wrong labels in 10,897 scenarios at `b3adf96`, and no wrong number |
| Outside checks on real processes | Two wrong answers that the swarm had not given, since its disks are saved at each crash and its runs are short, and two kinds of needless refusal |

**What is left.** We shrank the last nine and traced none to the end. At least three are separate small cuts that add up to 2%, in meshes of 169 to 286. Part of that class cannot be won:
if the cuts are long, the majority gets the same packets as if those routers had left one by one, and then it must say whole. Where a short cut in the same epoch tips the sum, the
returning router knows that it was cut off, and the label could use that. We did not build it. The first to fix is 48033622, a wrong count from only two events (12 of 2,000 seeds).
As far as we followed it, one cut parts the leader from a guardian before that one has its deposit, so the other side leaves it out as silent, and a second cut keeps the alarm from five nodes until they have served.
