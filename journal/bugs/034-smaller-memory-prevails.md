# 034: a smaller side's memory prevailed

Status: fixed.

**Known from** the project's own records. No run had shown it until [134](134-returning-router-labels-side.md).

**Cause.** `Merge` goes by a decaying weight.

**Fix.** The vote of 134, and the gap of [133](133-first-router-up-overrides.md). The weight still decides where the majority's memory is older and may be the other's own past.

**Test.** Those of 133 and 134.
