# 500: a mean or variance within the arithmetic's rounding is refused

Status: open, tried.

**Found by** the model that fixed [57](057-figures-near-zero.md), of which this is the rest.

**Rate.** Always, for a σ under 2⁻³⁵ of the mean. So is a mean under 10⁻⁹ σ where σ is over about 50, unless the values have so few decimal places that n·σ is under 4·10¹⁰ steps of the last.
A mean within σ/64 of 0 is also refused in a pass that has no time for a further attempt, or a standing doubt.

**Cause.** Intervals allow 2⁻⁴⁰ of the values for rounding.

**Mended.** Such a mean used to cancel the listing of doubts, so that one doubt cost the fractions too. `TestAMeanNearZeroDoesNotMakeADoubtCostTheFractions` shows that. The doubt can still cost the other fields' means, since all means share one bound.

**Tried.** [A patch](../patches/finer-rounding.patch) allows 2⁻⁵¹ for rounding, and takes a σ down to 2⁻⁴⁸ of the mean. With 30,000 routers at c and c + 1, the variance is then served up to c = 10¹³, for 10¹⁰. That only moves the limit, and it fails in three ways:

- At 10¹⁴ the bound of the variances' class is 404 where 1 is needed, so one such field costs every field its variance. `TestNearlyEqualValuesSpoilNoOtherFigure` fails.
- That allowance covers four roundings, and a pass has thousands, so the bounds are no longer proved.
- Mixers of `b1624841` would report their residuals in other units.

Mixing shrinks an error by a fixed ratio in each round, and a pass has time for only so many. So some mean is always too near 0 to be bounded to 1%, and promise 3 then wants a refusal. Exact sums along a tree would serve it, but are not the brief's method.

**Test.** `TestFiguresWithinRoundingAreServed` in `internal/tally`, expected to fail.
