# 502: the bound could fail if a record's only holders failed amid heavy loss

Status: fixed. What is left is open: the doubt must reach the seal.

**Found by** a model measuring what the fixes of [19](019-two-executors-lag.md) and [20](020-only-three-executors-hold.md) left ([bound-holes](../bound-holes.md)).
The histories of each gave a wrong seal in about 1 of 100 seeds at 20% loss.

**Cause.** Both fixes rested on a few packets that nobody acknowledged: one copy to each executor that lags, and three of the mixer's word that it lacks a record. Reading the code showed two more holes.
Only the mixer's first receipt named the executors that lag. And a router that had withdrawn an earlier doubt could not give another, since a withdrawal may overtake its doubt.

**Fix.** The router no longer waits to be told. While two of the family may lack its record, it keeps a *vigil*: every two hops it asks a holder for a receipt, and in the first four rounds sends the record to the executors that lack it.
After two rounds without a receipt it gives a doubt. The vigil ends with a fourth holder, an heir's receipt, the result, or the end of the hand-in. Every receipt names those that lag, and a doubt that follows a withdrawal stands.

**Left.** The doubt takes up to six hops, and must reach the seal. The protocol lists that among its assumptions, in place of the two wider ones. It matters only if two paths stay dead and the three holders then fail together.

**Tests.** The two histories of the expected failure are now a case of `TestAFamilyFails` and `TestTheOnlyHoldersFailAfterARoutersOwnCopiesWereLost`, with no wrong seal in 100 seeds each. `vigil_test.go` has the rest. It was not run on real processes.

**Cost.** On the real day among 2,000 routers, a router sends 1.15 hand-ins an answer with it as without. Measured together with bugs 342, 661 and the last step of bug 1, 900 routers answer 99.7% for 99.2% (16 seeds of 12 epochs at 40 s), a difference of two ids.

**The rest, built.** `TestOpenTheOnlyHoldersFailAndEveryDoubtIsLost` also drops each doubt of the router, and is expected to fail. Its ninth seed has a wrong seal.
No survivor then has the record or any word of it. Had the router's hand-in never been sent, they would get the same packets of the pass. So only an earlier rule could help, such as no receipt before four hold the record, and one slow executor would then hold up every router of its ward. That was not tried.

**A fix is ready, and not applied:** [three-silent-leave-no-bound.patch](../patches/three-silent-leave-no-bound.patch). An executor leaves no bound if its mixer and two other executors fall silent before a pledge. It gave no wrong seal in 200 seeds, for one. It can redraw a mass crash, and has not met the simulation packages in full.
