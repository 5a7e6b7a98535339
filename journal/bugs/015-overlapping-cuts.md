# 015: overlapping cuts hide that a router was away for over E/4

Status: fixed.

**Found by** a model tracing the swarm ([hidden-cuts](../hidden-cuts.md)).

**How it showed.** A one-way cut of 0.25 to 0.31 E, with a second cut or a blackout of the same routers inside it. They were counted, or served the other side's answer.

**Cause.** The first slot of a one-way cut seems shared, so only the second strays, and the other fault hides what would mark it.

**Fix.** Earlier rules looked for signs of the cut, which can be hidden. This one asks for proof that there was none. A beat says if its sender has missed the receiver for two slots. Links that fail in a stray slot must be heard in the next, and not say so. If over a quarter are wanting, the slot is marked.

| Step | Wrong, of drawn timings with 2 to 30 routers |
| --- | --- |
| Before | 101 of 2,000 |
| The rule | 5 of 1,000 |
| It also holds for a mixer without executors, and for a deaf winner whose tag another's measure has | 2 of 2,000 new ones |
| And for a group's new winner in the last slot, which it had compared with itself | 1 of 1,500 new ones |
| And in the slot before, which fixes the measure | That timing: 0 of 40 seeds, for 11. No new ones were drawn |

**What failed.** Doubting every such slot alone took the real day at 3,000 from 93% to 52%. Most were blackouts that ended too late in the next slot for the old links to be asked.
A router that asked in vain is now out instead. Any other is doubted only if a link has said that it did not hear, and its line is clean.

The mark also left out a router between short, repeated cuts, in 2 of 200 seeds of `one-way-after-flapping`. An earlier stray slot then passed for proof. A shaken pass now doubts such a router.

**Not chosen.** A flood that waits for a round trip on each link would need no marks at all, and would take three times as long.

**Test.** `TestCase/cut-within-a-one-way-cut`: 34 of 40 seeds wrong before, and `TestCase/pair-elects-behind-two-cuts`. Neither was run on real processes.

**Cost,** with [16](016-joiners-hide-a-one-way-cut.md). On four real days of 3,000 routers, 1,397 verdicts were out for 1,255, and the rule raised one doubt on the main side. They answered 95% for 93%, which is within the noise of 44 ids.
On 943 scenarios of the swarm, of up to 60 routers, the share went from 85.6% to 86.0% with no wrong answer, but other fixes came in between.
