# 2007: a revision from a second signer was confirmed and not saved

Status: fixed.

**Found by** a model testing the operator's tools. The revision in force was signed again with a new key, and `submit` said "Saved". With the old signer withdrawn, the mesh fell back to its file's questions.

**Cause.** A repeat was told by the digest, which leaves out the signer.

**Fix.** A repeat has the same signer too. Another signer's copy is refused, with the advice to sign it as the next revision. Taking the copy would have been possible, but would add an exception to the rule of one revision for each number.

**Test.** `TestAnotherSignersCopyOfTheNewestRevisionIsNoRepeat` in `daemon`.

**Cost.** Nothing.
