# 502: the bound could fail if a record's only holders failed amid heavy loss

Status: fixed where a surviving executor has heard the mixer. Open where none has and every doubt is lost, which has been seen only by construction.

**Found by** a model measuring what the fixes of [19](019-two-executors-lag.md) and [20](020-only-three-executors-hold.md) left ([bound-holes](../bound-holes.md)).
The histories of each gave a wrong seal in about 1 of 100 seeds at 20% loss.

**Cause.** Both fixes rested on a few packets that nobody acknowledged: one copy to each executor that lags, and three of the mixer's word that it lacks a record. Reading the code showed two more holes.
Only the mixer's first receipt named the executors that lag. And a router that had withdrawn an earlier doubt could not give another, since a withdrawal may overtake its doubt.

**Fix.** The router no longer waits to be told. While two of the family may lack its record, it keeps a *vigil*: every two hops it asks a holder for a receipt, and in the first four rounds sends the record to the executors that lack it.
After two rounds without a receipt it gives a doubt. The vigil ends with a fourth holder, an heir's receipt, the result, or the end of the hand-in. Every receipt names those that lag, and a doubt that follows a withdrawal stands.

**Left.** The doubt takes up to six hops, and must reach the seal. The protocol lists that among its assumptions, in place of the two wider ones. It matters only if two paths stay dead and the three holders then fail together.

**Tests.** The two histories of the expected failure are now a case of `TestAFamilyFails` and `TestTheOnlyHoldersFailAfterARoutersOwnCopiesWereLost`, with no wrong seal in 100 seeds each. `vigil_test.go` has the rest. It was not run on real processes.

**Cost.** On the real day among 2,000 routers, a router sends 1.15 hand-ins an answer with it as without. Measured together with bugs 342, 661 and the last step of bug 1, 900 routers answer 99.7% for 99.2% (16 seeds of 12 epochs at 40 s), a difference of two ids.

## Every doubt is lost

With each doubt of the router dropped too, no survivor has the record or any word of it. They do see that a mixer which began the pass has fallen silent with two executors, and three can give a receipt.

**Fix.** An executor then leaves no bound, if the mixer has given no pledge and has no heir.

| That history, 200 seeds | Wrong seals |
| --- | --- |
| Before | 1 |
| [No receipt before four hold the record](../patches/no-receipt-before-four-hold.patch) | 1, the same: the router can still only give a doubt |
| No bound for any such mixer, whoever else answers | 0 |
| No bound if two executors are silent too | 0 |

The last was kept, since the third also takes a mixer that has only stayed out of a roll call. One seed is little evidence, so the case rests on the argument.

**Cost.** No packet. A crash of three of a family early in a pass costs that id. Among 200 routers, with eight seeds each, `crash-in-pass`, `crash-family` and `crash-mixers` answer exactly as before. A crash of a tenth can change an attempt, and so the draw. Large meshes were not measured.

**Left.** If the mixer fails before any executor has heard it, or all five fail, only the router's doubt speaks for the record. With the mixer's copies dropped as well, 5 seeds of 12 are wrong. The survivors then see a mixer that failed before the pass, as one does in most passes of a large mesh.

**Tests.** `TestTheOnlyHoldersFailAndEveryDoubtIsLost` was the expected failure, and fails at seed 148 without the fix. `TestAWardMayHideRecordsOnlyIfThreeOfItsFamilyAreSilent` has the rule. `TestOpenAnUnheardMixerFailsWithTheOnlyHoldersAndEveryDoubtIsLost` is expected to fail.
