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

**Cost.** See [wary passes](../wary-passes.md#cost). On the same 3,911 new scenarios of up to 200 routers, `3d43e06` was wrong in 3 and answered 86.2%, and `694a642` was wrong in 2 and answered 85.1%.

**A second tracing.** Those two and four of 6,300 new small scenarios were traced: three were bug 3, two were bug 441, and in one a router counted only itself after addresses had changed, which was not followed up. The simulator now also lists [overlooked routers](../overlooked.md).
After those fixes, 2,371 new scenarios of up to 24 routers (30,000 epochs, from seed 8102000000) left out and overlooked nobody. One had a wrong `joining`, `swarm:8102003325`, which is not traced. That is too few to show a gain.

**Why it stays open.** The goal is no wrong answer in 300,000 epochs of all sizes, and no such run has been made. These silent paths are known:

- A router whose links all die searches for two slots, mostly among contacts behind NAT, and is out. `full-hubs` showed it in 2 of 160 seeds: 30 probes in vain passed for proof with 30% missing.
- The seal waits for a late doubt only if 2% are missing.
- What a mixer keeps of a router that is out by silence is not copied to its executors.
- What is left of bugs 3 and 6.

**Test.** `TestOpenWrongAnswer/1-`, expected to fail.

At `1ffa429`, one of 3,933 new scenarios of up to 200 routers is wrong: `swarm:7272300284`. `swarm:7272600211` overlooks a router without serving that. Neither has been traced.
