# 005: a router behind a slow and lossy hub was left out

Status: fixed.

**Found by** a model testing [hand-ins](../hand-in.md). Two routers behind NAT reach only a hub that loses 20% and holds packets for up to E/50.

**Causes.** This one scenario took nearly every silent path that had been found by reading. Each round printed the verdicts and hand-ins of the [overlooked](../overlooked.md) routers.

| Silent path | Rule now | Wrong seeds after it |
| --- | --- | --- |
| | None | 26 of 1,000 |
| The doubt was lost. Or it was withheld, because one slow link passed for a shared overload | [Acknowledged doubts](006-doubt-with-one-holder.md); it takes three links | 11 of 1,000 |
| Floods failed, the others elected anew, and the router kept the winner in office | A judge that has missed many beats needs three such slots running | 7 of 1,000, all a missing joiner |
| A joiner without a measure, or a mixer that had met nobody, never doubted | Both give a last word | 0 of 1,000, and on later code 8 of 2,500 |
| A mixer with an idle reservation or an unanswered offer did not count as alone. A router that was in doubt by its own verdict took itself for out. The seal came before the last word, since the last answer was too old to miss anybody | Those give a last word too. Under four routers wait until E/9 after a refused id. And [bug 441](441-bursts-among-a-few.md) | 0 of 2,500 |

**Wrong guesses.** Lost doubts were blamed at first, and were the least of it. A sole mixer that distrusts a fall for four ids mended nothing on new seeds, since a joiner often makes up the count (`patches/sole-mixer-distrusts-a-fall.patch`). No wrong seed in 1,000 passed for done, at a true rate of 3 in 1,000.

**Test.** `TestCase/slow-and-lossy-hub`, with 300 seeds. It was not run on real processes.

**Cost.** That case answers 55.2% for 55.8%, at 266 B/s for 226.
