# 2030: a crashed router stayed in an exact maximum

Status: fixed. It was a wrong answer, against promise 1: a router was partly in.

**Found by** a model testing the figures, on 14 real processes. The router with the greatest uplink was killed E/700 into a pass. It was rightly in no count or sum, and the "exact" maximum was larger than the sum.

**Cause.** A mixer offers halves before its executors have its record. If it then fails, its lines are cancelled, which takes its sums out again. Lists are merged and never subtracted, and the seal proved only that nothing was missing from them.
The simulator's checker allowed it in so many words: a list could have the value of any router that had taken part.

**Fix.** [Two parts](../lists-and-their-routers.md). A value enters a half only once a majority of the mixer's family has its record. And each mixer in the seal sets a bit for the listed values of its own records; a value without one is struck, and the question's lists are then not exact.

**The same mistake elsewhere.** The other figures are linear in the records, or rest on marks, which say what *all* values are like, so that a further value can only weaken them. None claims that some router exists. The classifier's baseline was of other routers in another way: see [2034](2034-baseline-of-other-routers.md).

**Tests.** `TestListsHaveOnlyTheCountedWhenFaultsHitEachMomentOfAPass` in `lab/sim` aims crashes, pauses and cuts at 48 moments of a pass, under a checker without that allowance. Before the fix it failed for a crash, a pause and a cut. Either part of the fix alone passes it. `TestOnlyItemsOfHeldRecordsAreServed` is in `rider`.

**Cost.** A bit for each listed value in each swap of the seal, while such a question runs. 9 of 981 answers in that test were incomplete, and 1 of 985 without the striking; the runs differ by their packets' sizes.
Mixers of b1624841 set no bits, so while a mesh is being upgraded, newer routers refuse or shorten lists that have values of theirs. The older ones are as wrong as they were.
