# 074: a floor was lowered below what the promises explain

Status: open, not tried.

**Found by** a model reviewing loosened tests ([replaced-tests](../replaced-tests.md)).

**Rate.** `joiners-fill-a-former-minority` answers 0.796 over 32 seeds, and 0.777 at worst. The promises explain 0.81.

**Cause.** Twelve routers refuse the second id of a heal.

**Test.** `TestOpenStrictLimit/74-` in `internal/lab/sim`, expected to fail. The looser test still runs.
