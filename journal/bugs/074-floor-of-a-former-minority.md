# 074: a floor was lowered below what the promises explain

Status: fixed.

**Found by** a model reviewing loosened tests ([replaced-tests](../replaced-tests.md)).

**Rate.** `joiners-fill-a-former-minority` answers 0.796 over 32 seeds, and 0.777 at worst. The promises explain 0.81.

**Cause.** Twelve routers refused the second id of a heal.

**Fix.** None of its own. All 32 seeds reached 0.81 after other fixes, and which of them did it was not traced.

**Test.** `TestRace/joiners-fill-a-former-minority` in `internal/lab/sim`, whose floor is now 0.81.
