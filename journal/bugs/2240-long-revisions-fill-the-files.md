# 2240: ten long revisions left `revisions` and `state` unwritable

Status: fixed.

**Found by** a model testing the operator's tools, with revisions of 23 KiB that were mostly `<`.

**Cause.** The files' JSON took six bytes for each such character, and a file could have 1 MiB.

**Fix.** Those characters are written as they are, and a file may have 2 MiB. No other character of a revision more than doubles, so 24 revisions and 8 losers fit.

**Test.** `TestAFullShelfOfTheLongestRevisionsIsSaved` in `daemon`.

**Cost.** Nothing.
