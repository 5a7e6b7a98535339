# 2069: a calm mesh refused a fit to 0, and a correlation with times

Status: fixed.

**Found by** a model testing the figures, on ten processes without a fault.

**Cause.** A perfect fit's last pivot is raised to a share of the target's mean square, which is 0 if the target is.
A pair's sum of products is a plain float, so each field's deviation counted as at least 2⁻¹⁷ of its mean. For Unix times that is four hours.

**Fix.** A target of 0 has a fixed pivot. The rounding of the products depends on both fields together, so one may vary far less as long as the other makes up for it, and the pair then gets the finer units of a variance.

Units follow from the candidate, and are not sent. An older mixer would report in the coarse ones and a newer router read the fine, which would be a false bound. A further bit in the candidate would make older routers refuse the whole answer.
So the candidate marks such a pair by claiming a count of 0 in its first cell, which repeats the second's. An older mixer finds that far out, and leaves the class without a bound. That was reasoned from its code, and not run.

**Tests.** `TestACorrelationWithAFieldThatHardlyVariesHoldsAndIsServed` and `TestAConstantTargetHasAFitButNoR2` in `tally`.

**Cost.** While a mesh with such a pair is being upgraded, variances are refused too, after further attempts. Two fields that both hardly vary still have no correlation, which the manual now says.
