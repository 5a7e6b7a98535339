# 057: a mean of 0 or near it, or a tiny variance, is refused

Status: fixed.

**Found by** a model testing the arithmetic ([bounds](../bounds.md)).

**How it showed.** Always, for a mean within σ/64 of 0, or a σ under 1/130,000 of the mean, as with Unix times an hour apart.

**Causes.** The mean's unit had a floor, so that one such figure would not cost the others, and mixing stopped long before a finer one was met. Plain sums of squares lose a tiny variance.

**Fix.**

- Each sum keeps what a float rounds away (`tally/wide.go`), so a variance's rounding is 2⁻⁸⁰ of the mean square, where it was 2⁻⁴⁰. A mean that is large beside its deviation travels with all its bits.
  Raw sums travel with their low parts, or each would put new noise of that size into the mixing.
- A *fine* candidate gives a mean near 0 a second unit, in the class of the details (`tally/fine.go`). Its owner mixes on until five partners agree with it that closely (`mixing/fine.go`).
  Otherwise, and in a pass's last attempt, the candidate is as before. So missing the fine unit costs only that mean.

A fifth class was rejected, since it would put the sketch's chance of failing over one in a million. A fine attempt after a rough one was too: every answer would first appear without the mean.

**Tests.** `TestFiguresNearZeroAreServed` and `TestSmallFiguresHoldAtAnyStage` in `internal/tally`, and `TestAMeanNearZeroIsServed` in `internal/protocol/mixing`.
Twelve real processes with ±π, ±1234.56, −5 and 5.001, and Unix times a second apart refused all four figures before, and served them in 8 ids of 8 after.

**Cost.** A mesh with such a mean mixes for up to 40 more rounds, and at most until E/5 into the pass. A cell takes 24 more bytes of memory, and a raw one up to 12 more on the wire.

**Left,** as [500](500-figures-within-rounding.md): figures that are within the arithmetic's own rounding.
