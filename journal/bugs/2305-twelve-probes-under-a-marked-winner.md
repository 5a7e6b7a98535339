# 2305: twelve lost probes pass for proof under a marked winner

Status: fixed. Only a constructed testimony has shown it.

**Found by** a model [reading the changes](../third-reading.md#from-1ed1e2ab-to-844114ad).

Since `f0b4bc4a`, a router in company under a winner that has marked a one-way cut is out after 12 probes in vain. The worst line outside a blur loses 12 running once in nine. Among under 64 routers, loss alone can set that mark. The router would then be missing from an exact count, against promises 1 and 3.

100 simulated runs on lines that lose 57% showed no harm.

**Tried.** Deleting the rule. A family behind a one-way cut strays in just one slot, with 20 to 70 probes, and was then doubted: `family-behind-a-one-way-cut` answered 83% for 99%.

**Fix.** Across such a cut a router still hears its links, and each says that it has got nothing for two slots. The winner is now proof only if they have missed 28 beats, besides the 12 probes. Those went to routers that are known to run, and only one direction has to fail, so a line that loses 60% shows that under once in a million times.

**Cost.** None seen: that case answers 99% again.

**Test.** `TestAMarkedWinnerOutOfOfficeIsProofOnlyIfLinksHaveMissedManyBeats` in `presence`.
