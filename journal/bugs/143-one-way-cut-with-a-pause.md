# 143: a router that was paused behind a one-way cut served the other side's answer

Status: the wrong count is fixed. Open: a router that sleeps through two slots refuses two or three ids.

**Found by** a model checking histories, on six real processes: a cut of 0.33 E with a pause of 0.175 E in it.

**Cause.** `WasWith` excused each slot that the router had slept through. The first slot of a one-way cut seems shared, so a pause could hide all that showed it. `Judge` had the same hole: one slot asleep counted as one stray slot, which is in.

**Fix.** A slot asleep counts as marked, so the router is out, and is no excuse when it comes to serving. A pause is a blur, so that is always allowed. Only a [nap that the links vouch for](262-short-pause-stops-answers.md) is excused.

Of 150 random timings, three still had the router counted. Their pause covered most of a slot, which left no time to ask in vain. A slot alone, with a stall and a link that does not hear the router, now counts as sleep too, and none of the 150 is wrong in 18 seeds.

**Not chosen.** Excusing sleep if the first probe after it is answered would mend the script, but not a cut that ends during the pause.

**Test.** `TestCase/one-way-cut-with-a-pause` has five such timings: 20 of 20 seeds wrong before, and 0 of 200 after. The finder's script passes.

**Cost.** A router that sleeps through two slots refuses the two or three ids that it is out of: in that case the 99th percentile of the age goes from 58 to 100 s. The real day has no pauses.

`TestOpenARouterThatSleptThroughTwoSlotsServesEachID` in `mixing` is the expected failure for that.
