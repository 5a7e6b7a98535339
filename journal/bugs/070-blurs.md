# 070: the blurs leave out routers that were running and heard

Status: open, not tried.

**Found by** a model reviewing the restated promises ([replaced-tests](../replaced-tests.md)).

**Rate.** By design, and allowed by [the promises](../../docs/promises.md). Eight routers, one of which loses 80%, served a count of 7 in the first seed.

**Cause.** Doubting such a router would give it a veto.

**Test.** `TestOpenARouterOnAPoorLineIsCounted` in `internal/lab/sim`, expected to fail. The other blurs have none.
