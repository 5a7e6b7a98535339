# 2201: large revisions kept the state from being saved

Status: fixed.

**Found by** a model testing the real system, as a lead: ten revisions of 23 KiB that were mostly `<` took `state` and `revisions` over 1 MiB, and neither could be written.

**Cause.** JSON's escapes for HTML take six bytes each.

**Fix.** The files have no such escapes, and may take 2 MiB, which holds 32 revisions of 24 KiB of quotation marks.

**Test.** `TestTextThatHTMLWouldEscapeTakesNoMoreRoom` in `internal/store`. It was not tried again on real processes.

**Cost.** An earlier release would set aside a file of over 1 MiB.
