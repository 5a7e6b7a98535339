# 1541: the odds of a proof of silence are for one line, not for the mesh

Status: fixed for the proofs of a silence and of a poor line, whose odds now hold for the whole mesh. It is split from [bug 1](001-wrong-swarm-scenarios.md), and no run has been convicted of it.

**Cause.** A bound may fail once in a million epochs for the whole mesh. [The firm proof](../firm-silence.md) meets that figure for one run of asks on one line, and only if all whom it asks would answer. Just 24 of its 80 asks had to go to routers that have answered before.

| A line loses, each way | 80 round trips all fail | 24 all fail |
| --- | --- | --- |
| 59% | 4 in 10⁷ | 1 in 80 |
| 50% | 1 in 10¹⁰ | 1 in 1,000 |
| 30% | 4 in 10²⁴ | 1 in 10⁷ |
| 10% | | 5 in 10¹⁸ |

So a mesh with a few lines just short of poor is not shown to keep the promise. Nor is one in which a line that loses 30% or more has also lost its links and most contacts. The blur for unlucky routers covers only those runs that last E/12.
Three more chances have not been added up: that [a sweep's](369-the-few-open-routers-fail.md) one probe is lost, that [all copies of a record kept aside](1543-judge-fails-with-a-presumption.md) are, and that a doubt is lost beyond the link that took it.

**Measured.** Ten of 100 routers lost 58% for 30 epochs, in 20 seeds from 42100 at `7dd1ba56`. In those 12,000 hand-ins none was left out or overlooked. That says little about one in a million.

**Fix.** All 80 asks must go to routers that have answered before, so the table's first column holds.

**Cost.** Up to 56 more probes for each blackout. With this and the other mends of proofs, 2,000 routers on the real day send 199 B/s either way, in four seeds from 250100.

**The mesh's odds.** That number did not grow with the mesh, so three lines that lose 59% exceeded one in a million. Each ask takes a sixth off the odds, so a proof among n routers now takes ln n / ln 1.2 more: 93 among ten, 118 among 1,000 and 164 among four million.
It still fits in a slot, at up to seven asks at once for four. A slot keeps the size by which its proof was made, or growth would void all of them at once.
Asking more only on lines that have shown loss was not built, since a loss that has just begun has not shown.

**Tests.** `TestAsksOfTheDeadAddNothingToAProof` and `TestAProofHoldsForAMeshOfManyBadLines`, in `presence`.
