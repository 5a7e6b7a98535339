# 035: a guessed usual_count was too high, and a guessed label wrong

Status: fixed.

**Fix.** Nothing is guessed. A mesh that has never been counted goes by the size that its founder expects, or by the tags that one member has heard. See [stated-founding](../stated-founding.md).

**Test.** `TestARouterThatMovesBeforeTheFirstAnswerIsHeardOfOnce` in `internal/protocol/labeltest`.

## Before that fix

**Known from** the project's own records. With 95% behind NAT, 1,288 routers took themselves for 2,311. A model mending the clocks found complete meshes of 21 to 40 that guessed twice their size after a restart before any answer.

**Cause.** The count was scaled by the share of contacts that answered. Routers behind NAT had got among the contacts, some with several ports, and were silent.

**Tried.** `usual_count` now names only routers that were counted or heard of, and under 120 of them are not scaled up. The five seeds that showed it no longer do, though other changes redrew them too. See also [167](167-dual-stack-partition.md) and [261](261-shared-address-minority-whole.md). A longer list is only a sample, so the label itself still goes by the scaled figure. If that is over 1.6 times the truth, it needs `accept-losses`. Ending a guess after a day would call a true minority whole. A router that changed its address before the first answer is still heard of twice: a model testing overload saw 12 named in a mesh of 10. Contacts are addresses, and carry no name by which to join two.

[guess-unscaled.patch](../patches/guess-unscaled.patch) ends a guess at five eighths of the routers that were really heard of. That mends the test, but a side of 200 that was never counted then says `whole` though it is a minority, and so would any minority larger than a list of contacts. A contact behind NAT and one behind a cut are equally silent, so the label errs toward `partition`.

Naming only the most routers that were there at once, plus one, can never be too high. It was rejected on paper: no guessed minority would then look like under half, and `accept-losses` would ask for no `--force` there.

**Test.** `TestAGuessNamesOnlyRoutersThatAreKnown` and `TestFewContactsAreNotScaledUp` pass. `TestAGuessThatWasFarTooHighEndsOnACompleteMesh` in `internal/protocol/scope` was expected to fail.

So is `TestARouterThatMovesBeforeTheFirstAnswerIsHeardOfOnce` in `internal/protocol/labeltest`.

**Cost.** A small minority that was never counted gets no label if it has five eighths of the routers that it has heard of, as it may with many behind NAT.
