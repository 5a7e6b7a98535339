# 057: a mean of 0 or near it, or a tiny variance, is refused

Status: open, not tried.

**Found by** a model testing the arithmetic ([bounds](../bounds.md)).

**Rate.** Always, for a mean within σ/64 of 0, or a σ under 1/130,000 of the mean. A mean of just 0 is refused once n·σ is over about 6,000 steps of the last decimal place, unless mixing runs very long.

**Cause.** The units of the bound have floors, so that one such figure does not cost the others.

**Test.** `TestFiguresNearZeroAreServed` in `internal/tally`, expected to fail.
