# 128: withdrawing a signer lost another signer's revision

Status: fixed.

**Found by** a model testing the operator's tools. A leaked key signed a revision from an early epoch. When the key was withdrawn, the mesh fell back to the mesh file, past the good signer's revision.

**Cause.** A revision was pruned as soon as any better one covered its epochs, whoever had signed that.

**Fix.** Only a revision of the same signer replaces another. Joiners fetch the dormant ones too.

**Test.** `TestShelvesAgreeWhateverTheOrderAndWhoeverIsWithdrawn` in `internal/protocol/revision`: what is left must do as if the withdrawn key had never signed. The case passes on real processes.

**Cost.** One document for each signer stays on disk. What an earlier release has pruned must be submitted again.
