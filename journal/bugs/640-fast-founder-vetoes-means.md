# 640: a founder that once had a fast clock had the means refused
Status: fixed.

**Found by** a model testing the core. A founder ran alone two hours ahead, rebooted with a right clock, and seven joined. Its value was unsure. If it was set right before they joined, [334](334-stale-first-boot-vetoes-means.md) came back in that mesh.

**Cause.** A side's calendar stays ahead for good, so its time has always "gone back". That alone made each date in the future, and each former date, a doubt.

**Fix.** While the [run of mesh time](../ages-of-values.md) that gave a date lasts, that date is exact, whatever the calendar says. And a date that only one or two clocks gave raises no doubt that the value is older, once three show the present time.

**Failed first.** Excusing one clock only. The finder's stale pair had founded a mesh of its own, which the fix of [300](300-time-ahead-hides-time-off.md) took for a whole mesh that had been off. A model testing that fix found the same with one stale founder. Asking who gave the last date missed that if the others had joined in the same boot, so the first date now has its own mark.

**Test.** `TestAFoundersFastClockLeavesNoValueUnsure`. All four cases pass on real processes.

**Cost.** One more write of a record that was set before three clocks had met. If the one or two were right and the three are behind, the value's time off goes uncounted until the time is set.

**A regression of the fix.** The excuse for few clocks took precedence over a lasting run, so the second router's expired value became unsure. A model testing the fixes found it, and the run now comes first: `TestOneRunOfMeshTimeExpiresAValueThatAPairDated`.
