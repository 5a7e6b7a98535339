# 363: a mean near 0 was refused if its estimate passed nearer still

Status: fixed.

**Found by** a model running CI after a redraw. One seed in 30 of a mean of -0.0001. It was seen only in tests.

**Cause.** An estimate as small as rounding has no fine candidate, so the owner stopped refining just as its unsettled estimate crossed 0.

**Fix.** Once an estimate has needed a fine candidate, the partners must agree anew whenever that changes.

**Test.** `TestAMeanNearZeroIsServed` in `mixing`.

**Cost.** A few more rounds in such a pass.
