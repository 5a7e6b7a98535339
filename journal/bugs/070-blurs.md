# 070: the blurs leave out routers that were running and heard

Status: open.

**Found by** a model reviewing the restated promises ([replaced-tests](../replaced-tests.md)).

**Rate.** By design, and allowed by [the promises](../../docs/promises.md). Eight routers, one of which loses 80%, served a count of 7 in the first seed.

**Cause.** Doubting such a router would give it a veto.

**Test.** `TestOpenARouterOnAPoorLineIsCounted` in `internal/lab/sim`, expected to fail. The other blurs have none.

**Measured by accident.** A draft of the fix of [2118](2118-slow-line-crashes-after-the-blur.md) had every faulty line give early doubts. With that and some firmer proofs, the test's 40 seeds served no count of 7. But three lines at 90% loss then cost 30 routers a further 11 points of their answers, and the real day among 200 lost two, so it gave those lines the veto that promise 6 forbids.
Counting the router instead would need proof that no cut of over E/4 lay between it and the rest, and a line that loses two slots' beats has none.

Since the mends of [41](041-ordinary-day-refusals.md) and [881](881-slow-poor-lines-withhold-answers.md), none of 40 seeds leaves out a router that loses 80%. The expected failure now loses 90%.
