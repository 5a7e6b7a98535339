# 2661: a lineage vouched that a number was skipped, though a revision had it

Status: fixed. It came with the fix of [2482](2482-kept-draft-hides-a-revision.md), and was in no release.

**Found by** a model testing the last fixes, on real processes. Revisions 1 (ms) and 2 (s) were both signed at a node before either was submitted. A router that was off for both served 25 ms as 25 s.

**Cause.** `sign` took a number that its node had not seen for one that no revision had, and wrote `skips=` into the lineage.

**Fix.** That word is neither written nor read. No signer can know what else has been signed.

**Tests.** `TestAUnitIsTheFirstOnlyIfNoRevisionBeforeItCanHaveNamedAnother` in `mesh`, and `TestARouterThatIsOffForTwoUnitsThatWereSignedAheadTakesNeither` on real processes. The finder's script passes.

**Changed tests.** The former wanted a number to count on the strength of `skips=`, and now wants it missing. `TestARouterThatIsOffWhileAFirstUnitOvertakesARevisionKeepsItsNumber` no longer skips numbers, since its router then saw just what the finder's did.

**Cost.** A router that is away while a first unit comes under a skipped number must have that number set again, as its status says.

**Since then** [the rules were replaced](../units-of-numbers.md), and a revision that is signed ahead leaves older numbers in doubt.
