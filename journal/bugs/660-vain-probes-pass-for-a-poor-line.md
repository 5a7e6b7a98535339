# 660: a router on a lossy line that is in no blur was left out

Status: fixed.

**Found by** a model playing the traced cases of [bug 1](001-wrong-swarm-scenarios.md) under new seeds. With three of 16 lines losing 55%, one id in 8,000 counted 15.

**Cause.** The router found no mixer, and then had 16 probes go unanswered. It took its line for poor, and gave its [last word](../wary-passes.md#the-last-word) as a silence, which a calm pass ignores.
But a line that completes one round trip in six fails that test once in 20 times. Three mixers acknowledged the doubt, so the router stopped there.

**Fix.** Those acknowledgements are round trips too. Two within 32 copies overrule the probes, and the router gives its doubt aloud. The worst legal line fails that second test once in 50 times, so what is left belongs to bug 1.

**What failed.** Deleting the first test mends it as well, but poor lines then have a veto:

| Three of 30 lines, 12 seeds each | Answered before | Without the test | With both tests |
| --- | --- | --- | --- |
| Lose 80% | 65.3% | 55.4% | 63.8% |
| Lose 90% | 86.6% | 72.5% | 86.6% |
| `lines-turn-lossy` | 89.0% | 79.5% | 88.9% |

**Wrong guess.** We first blamed the router's testimony, which has a like test. It had judged itself covered.

**Test.** `TestASilentDoubtThatIsSoonNotedIsGivenAloud`. Both seeds that showed the bug turned right with this change alone. It was not run on real processes.

**Cost.** The table's. The real day among 900 routers at 40 s answers 99.985% at 293 B/s with it as without (16 seeds of 12 epochs).
