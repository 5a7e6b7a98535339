# 700: a router with a long queue, among slow links, was left out

Status: fixed. What is left: in a larger mesh both early doubts may be lost.

**Found by** a model looking for the causes of [54](054-slow-recovery-in-tiny-meshes.md), in the simulator.

**How it showed.** Six routers had no fault but queues, of up to 0.6 s on a fifth of the lines and 1.7 s on 8%. Five served a count of 5 in [5, 5], in about 1 run of 150. `d0d032c` does so too.

**Cause.** Two exceptions met, and each relied on the other's rule. A lossy line gives no early doubt, and late beats had passed for loss.
A swamped router with half of its links slow gives no last word, since overloaded mixers believe no fall. But slow is less than swamped, so these mixers did.
The router was itself a mixer whose rations had kept its will from going out, so its executors took no record for it.

**Fix.** One function, `sparesLastWord`, now decides both: whoever will give no last word gives an early doubt. And a side of up to 24 always gives its last words, which fill no queue.

**Test.** `TestCase/swamped-among-slow-links` in `internal/lab/sim`: 3 of 600 seeds were wrong, and none is. It was not run on real processes, and the two halves were not measured apart.

**Cost.** That case answers 67.6% for 67.8%. Six seeds of `overload-passes` answer 53.8% with it and without.

**Left.** In a larger mesh such a router's early doubt is two packets, and both may be lost. That was not seen.
