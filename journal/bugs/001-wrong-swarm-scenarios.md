# 001: 27 of 24,025 swarm scenarios were wrong

Status: open, tried.

**Found by** the swarm. A model traced all 27 to six causes. In 19 a connected router was out "by proof" of a silence that its own line had not caused.

| Cause | Seeds | What was done | Case in the simulator, and its wrong seeds before |
| --- | --- | --- | --- |
| Its links had died, and its search passed for a dead line | 10 | [Doubt the silence that the missing explain](../wary-passes.md) | `links-die`, 11 of 40 |
| Full hubs ignored its beats | 3 | [Bug 4](004-full-hubs.md) | `full-hubs`, 9 of 40 |
| A burst of loss forged a marked slot | 6 | A shaken pass doubts it | `one-marked-slot`, 17 of 40 |
| A hand-in ended without a doubt | 3 | [The last word](../wary-passes.md#the-last-word) | 16 of 40 with three lines that lose 55%; `TestAFamilyFails` covers it in CI |
| A brief spell excused a long cut | 2 | The excuse is deleted, with the probes that timed it | `brief-spell-on-another-side`, 34 of 40 |
| The label's memory, or a guess | 1 | See bugs 30 and 35 | |
| The checker's address books | 2 | Not the product's | |

**Why it stays open.** The goal is no wrong answer in 300,000 epochs of all sizes, and no such run has been made since. One of 30,009 epochs in 2,347 new scenarios of up to 60 routers had none, halfway through the work. After it, neither had one of 12,008 epochs in 940 scenarios of up to 2,000, of which four were slow to recover. Bugs 3, 14 and 240 are of the same kind, and have tests that are expected to fail.

**Cost.** See [wary passes](../wary-passes.md#cost).

**At `694a642`.** On the same 3,911 new scenarios of up to 200 routers ([the method](../../docs/performance.md#correctness)), `3d43e06` is wrong in 3 and answers 86.2%. This code is wrong in 2 and answers 85.1%. That is too few to show a gain. Both leave out a connected router, and neither is traced: `swarm:7171500317` (4 routers) and `swarm:7171800385` (159).
