# 500: a mean or variance within the arithmetic's rounding is refused

Status: open, tried.

**Found by** the model that fixed [57](057-figures-near-zero.md), of which this is the rest.

**Rate.** Always, for a σ under 2⁻³⁵ of the mean. So is a mean under 10⁻⁹ σ where σ is over about 50, unless the values have so few decimal places that n·σ is under 4·10¹⁰ steps of the last.
A mean within σ/64 of 0 is also refused in a pass that has no time for a further attempt, or a standing doubt.

**Cause.** Intervals allow 2⁻⁴⁰ of the values for rounding.

**Mended.** Such a mean used to cancel the listing of doubts, so that one doubt cost the fractions too. `TestAMeanNearZeroDoesNotMakeADoubtCostTheFractions` shows that. The doubt can still cost the other fields' means, since all means share one bound.

**Test.** `TestFiguresWithinRoundingAreServed` in `internal/tally`, expected to fail.
