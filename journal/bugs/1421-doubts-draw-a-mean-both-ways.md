# 1421: doubts on both sides of a mean added up

Status: fixed.

**Found by** a model reading the seals of `region-cut` for [1420](1420-a-few-dozen-doubts-cost-an-id.md). Each listed doubt was charged its pull on the field that it pulled most, and those were added. Among 6,000 routers, 20 to 30 doubts would have used up the means' tolerance, however long the list.

**Fix.** A subset's sum is half of the whole sum, plus or minus half of each entry. So, field by field, half of the whole's pull and half of each entry's bound every subset. For a mean that is exact.

**Gain.** Among 6,200 routers, 12 doubts took 20 of the 48 spare 64ths of a mean's tolerance, and 7 took 17. Now 16 take 12, and 11 take 10 to 14; those are other passes. By itself it was not seen to save an id.

**Tests.** `TestDoubtsOnBothSidesOfAMeanDoNotAddUp` and `TestNoSubsetShiftsMoreThanShiftOfAny` in `internal/tally`.
