# 2341: a page's own value in a newer unit, and a forgotten `scope.alone`

Status: open, not tried.

**Found by** the model that mended [2031](2031-figures-in-another-revisions-unit.md) and 2116, by reading.

- A page that is first opened during a refusal labels its router's own value with the unit in force, though that may have been set in an earlier one.
- A router remembers for 64 ids whether it was alone. At an epoch of under 30 s that is less than the 15 minutes for which a question's answer is kept, and the answer then lacks `scope.alone`.

**Test.** None.
