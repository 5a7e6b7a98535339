# Finding routers that are neither counted nor doubted

**Problem.** A silent path gives a wrong answer only if nothing else makes the pass refuse, and the faults that open one usually raise other doubts.

**Decision.** Mixers tell the simulator which records each candidate holds or answers for, and whether its bound was sealed finite. The checker lists each router that had to be in and is in neither set, served or not. A pass without a candidate, or with an infinite term, is left alone: there a guard has worked.

**What it gave.** Less than hoped in the swarm: 5 of 6,300 small scenarios overlooked a router, and 4 of those were wrong anyway. It paid where several lines are bad at once. The first fix of [bug 3](bugs/003-poor-line-before-the-epoch.md) left no wrong seed in 100, but ten that overlooked a router, and those showed the rest of the cause.

**Wrong guesses.** Holding a result to its sealer's side flagged 91 of 1,568 scenarios, 88 of them falsely: a mixer that is back from a cut seals the other side's result. And a result's own bound cannot tell a doubt from an infinite term, since it ends at four tolerances.
