# 700: a router with a long queue, among slow links, was left out

Status: fixed. That a doubt must reach the seal at all is [502](502-only-holders-fail-amid-loss.md).

**Found by** a model looking for the causes of [54](054-slow-recovery-in-tiny-meshes.md), in the simulator.

**How it showed.** Six routers had no fault but queues, of up to 0.6 s on a fifth of the lines and 1.7 s on 8%. Five served a count of 5 in [5, 5], in about 1 run of 150. `d0d032c` does so too.

**Cause.** Two exceptions met, and each relied on the other's rule. A lossy line gives no early doubt, and late beats had passed for loss.
A swamped router with half of its links slow gives no last word, since overloaded mixers believe no fall. But slow is less than swamped, so these mixers did.
The router was itself a mixer whose rations had kept its will from going out, so its executors took no record for it.

**Fix.** One function, `sparesLastWord`, now decides both: whoever will give no last word gives an early doubt. And a side of up to 24 always gives its last words, which fill no queue.

**Test.** `TestCase/swamped-among-slow-links` in `internal/lab/sim`: 3 of 600 seeds were wrong, and none is. It was not run on real processes, and the two halves were not measured apart.

**Cost.** That case answers 67.6% for 67.8%. Six seeds of `overload-passes` answer 53.8% with it and without.

**In a larger mesh** such a router's early doubt was two packets, sent at once. It now sends three more, in place of its last words and within its ration. `TestAnOverloadedRouterRepeatsItsEarlyDoubt` in `submit` failed before; no whole mesh has shown the omission.
`overload-passes` answers 53.8% either way, in 12 seeds from 250010. At a 48 s epoch, where half of the runs recover slowly either way, four seeds answered 40% for 46%.

**All five could be lost.** So such a router now goes on like any other until mixers have noted its doubt, one packet a round and within its ration. `TestAnOverloadedRouterGoesOnUntilItsDoubtIsNoted` was the expected failure.
Six seeds from 70000 of `overload-passes` and of `overload-on-slower-machines` answer 53.8% with it and without. The second sends 1.5% more bytes.
