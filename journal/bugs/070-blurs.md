# 070: the blurs leave out routers that were running and heard

Status: a limit, though where it begins is a choice.

**Found by** a model reviewing the restated promises ([replaced-tests](../replaced-tests.md)).

**Rate.** By design, and allowed by [the promises](../../docs/promises.md). Eight routers, one of which loses 80%, served a count of 7 in the first seed.

**Cause.** Doubting such a router would give it a veto.

**Test.** `TestOpenARouterOnAPoorLineIsCounted` in `internal/lab/sim`, expected to fail. The other blurs have none.

**Measured by accident.** A draft of the fix of [2118](2118-slow-line-crashes-after-the-blur.md) had every faulty line give early doubts. With that and some firmer proofs, the test's 40 seeds served no count of 7. But three lines at 90% loss then cost 30 routers a further 11 points of their answers, and the real day among 200 lost two, so it gave those lines the veto that promise 6 forbids.
Counting the router instead would need proof that no cut of over E/4 lay between it and the rest, and a line that loses two slots' beats has none.

Since the mends of [41](041-ordinary-day-refusals.md) and [881](881-slow-poor-lines-withhold-answers.md), none of 40 seeds leaves out a router that loses 80%. That is rarer, and no mend, since such a line may still prove itself poor. The expected failure now loses 90%.

## Why some running router must be left out

Let a protocol send at most B packets to and from one router in E/2. On a line that loses a share q, all of them are lost with a chance of at least q^B, which is near 1 for a poor enough line. Let that line let the router's record through afterwards.
In a second history the line is cut for the same E/2, and the router must be out. Every router gets the same packets in both, so gives the same reply.

- A count with the router is wrong in the second history.
- An interval that allows both is a doubt. In a small mesh that refuses the means, and one such line would do so in every epoch, against promise 6.
- A count without it is this bug.

So the blur cannot be deleted. It could begin at a higher loss than 60%, for more packets: a proof takes 14 asks for each one that a line answers, so 80 at 60% and 1,400 at 90%, in each blackout of each router.
[3](003-poor-line-before-the-epoch.md), [13](013-nearly-all-packets-lost.md) and [69](069-promise-3-has-gaps.md) are the same pair of histories, at an epoch's start and for a router that answers for itself.

A second model has read that argument, and accepts it.
