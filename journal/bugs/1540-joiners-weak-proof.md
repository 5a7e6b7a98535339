# 1540: a joiner whose first asks are lost is left out

Status: fixed. It is split from [bug 1](001-wrong-swarm-scenarios.md), and has been seen only by construction.

**Cause.** Before its first reply a process does not make up [the firm proof](../firm-silence.md). Twelve asks in vain are enough, if a silent contact then answers and the line does not show as lossy. A line that loses 30% for just that time fails them once in 3,000.
The router is then out of an epoch that began before that reply. No blur allows that.

**Fix.** A process that has had no reply for E/60 makes up the same 80 asks as any router, to its seeds or its contacts in turn. The test of a line that comes up late ([144](144-late-line-withholds-answers.md)) still gets all of its answers.

**Cost.** Up to 80 probes in each epoch for a router that nobody answers. A crowd that a full seed ignores sends them too, which was not measured by itself.

**Seeds that are down.** Asks of those counted too. With one of three up, a joiner that lost 60 asks of it was left out in at least 7 of 10 seeds.
A process now keeps up to 24 of those that it asked before its first reply, asks them again once its line works, and weighs its silence by the share that answer. Until then it asks up to three times as often, so that a late line still has its proof with two seeds of three down. With fewer up it is in doubt.
If none of them ever answers, it knew of nobody who was up, and 128 asks do as before.

**Tests.** `TestAJoinersFirstAsksAreProofOnlyIfTheyAreAsManyAsAnyRouters` in `presence`. In `mixing`, `TestAJoinerWhoseAsksOfItsOneLiveSeedAreLostIsNotLeftOut` and `TestAJoinerWithDeadSeedsWhoseLineComesUpLateCostsNoAnswer` replace an expected failure that only counted the asks.
