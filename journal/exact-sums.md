# Exact sums, and totals that seldom change

**Question.** Seats add up disjoint sets of entries, so a result needs no residual. What do keepers swap, and what does
each router get every step, for any mesh file, in the fewest bytes?

**Decision.** A `tally.Sum` has exact counts and slightly rounded moments. `Layout.Round` turns the sure sum and the doubted
sum into one range for each figure, with ends on a grid. Both are vectors of whole numbers, and one coder sends the words
that differ from a vector which the reader has (`words.go`). The figures read a `proof`, which rounded totals and the
old engine's candidates both give.

## Bytes

The reference mesh, with the real day's records: `go test ./internal/tally -run XXX -bench Bytes -benchtime 1x`.
In a calm step 0.005% of the routers give way to others; the figures are means of 399 steps. "Redrawn" draws every record anew, region too.

| Routers | Sum | Since, calm | Since, redrawn | Totals | Change, calm (worst) | Change, redrawn |
| --- | --- | --- | --- | --- | --- | --- |
| 3 | 24 to 29 | 0 | 24 | 47 | 0 | 35 |
| 100 | 68 | 0.2 | 69 | 127 | 0.2 (19) | 116 |
| 1,000 | 131 | 1.3 | 131 | 232 | 0.5 (9) | 184 |
| 10,000 | 183 | 10 | 185 | 337 | 2.2 (9) | 227 |
| 100,000 | 247 | 31 | 252 | 389 | 4.1 (12) | 204 |
| 4,000,000 | 360 | 138 | 357 | 419 | 5.0 (12) | 111 |

If each region's uplinks are 15% slower than the last one's, rows forecast each other less well: the sum takes 296 bytes at 100,000 and 449 at 4 million.
If every router keeps its region and measures both numbers anew, 10% off, a change takes 133, 131 and 59 bytes at 10,000, 100,000 and 4 million.

**The aim of 25 bytes at worst is not met when every record changes.** A cell of 400 routers then moves by 7% by chance, which is
beyond its tolerance, so most of the 256 cells must be sent. Only sending the model less often than the means would mend that.

Large files, with 100,000 routers of which 5 are new:

| File | Numbers | Sum | Since | Totals | Change |
| --- | --- | --- | --- | --- | --- |
| The reference with 200 regions | 3,407 | 1,994 | 37 | 4,135 | 20 |
| Percentiles and a trimmed mean, by 16 groups | 3,500 | 3,407 | 89 | 579 | 7 |
| 60 fields with `min = 0`, by 16 groups | 3,080 | 11,546 | 1,797 | 7,992 | 33 |
| The same without a `min` | 3,080 | 20,100 | 4,876 | 7,986 | 33 |

## Options

**The grid of model counts.** Calm change, and in brackets redrawn.

| Step | 10,000 | 100,000 | 4 million | |
| --- | --- | --- | --- | --- |
| 0.3%, as for fractions | 3.4 (242) | 10.5 (281) | 10.1 (223) | |
| 3.3%, exact below 60 | 2.0 (219) | 3.9 (195) | 5.0 (110) | |
| **3.3%, exact below 128** | 2.2 (227) | 4.1 (204) | 5.0 (111) | Small meshes show exact counts for 0.2 bytes |
| 6.7% | 1.7 (198) | 3.3 (164) | 4.5 (86) | A doubt that crosses an edge would refuse the count |

Model counts are about 1 of the 5 bytes at 4 million, so a coarser grid has little left to gain.

**Hysteresis: left out.** Ranges of the same width that overlap by half, kept while they hold the count. Bytes of the counts alone:

| | 10,000 | 100,000 | 4 million |
| --- | --- | --- | --- |
| Calm, without and with | 1.2, 1.0 | 1.7, 0.9 | 1.2, 0.2 |
| Redrawn, without and with | 211, 213 | 183, 196 | 96, 92 |

It saves one byte a step. But two keepers that once differed would differ for as long as a count stayed in the overlap, and a router
that moved between them would need whole totals. Without it, equal sums give equal bytes whatever a keeper's past.

**The counts of a sum.** A row travels as splits of a total that the reader knows (`splits.go`), so the last column is free, an empty
half costs nothing, and the greatest row so far forecasts the rest. One router costs the bits of its bins, so no list of entries was built:
three records take 24 to 29 bytes as a sum, and 10 to 18 each as entries.

**The coder of words.** Each distance and value is sent as the change in its length, then its digits.

| Variant | Calm change, 4 million | Redrawn | Since, calm | |
| --- | --- | --- | --- | --- |
| **The last length forecasts the next** | 5.0 | 111 | 138 | |
| No codes for lengths below 0 | 4.7 | 107 | 132 | Not worth a rule |
| That, with a running mean of lengths and a unary code | 5.3 | 91 | 116 | Worse in the usual case |

A forecast for each word of a spread took the file of 60 fields from 13,943 bytes to 11,546, and leaving out a range's usual precision
and width took its totals from 14,495 to 7,992.

**Percentiles, trimmed means and correlations** are worked out from the exact sums, and only their ranges travel. Read from counts
rounded by 3%, a median beside an empty bin would be refused without any doubt.

## Why the bounds hold

**Rounding.** A spread is a count, a sum and the squares about the mean. The wire keeps 20 bits of the squares, and of the sum enough to move the
mean by under 2⁻²⁰ of both the deviation and itself. That is the exact spread of values that were shifted and stretched a little. The squares of disjoint
parts add up to no more than the whole's, so each level of merges costs the squares at most 3·2⁻²⁰, whatever the parts. A sum counts its levels.
`Merge` rounds both sides first, so the keeper that holds its own half unrounded gets the same bits as its partner.

**Values that can cancel** keep their sum in two floats, with a bound on what even those lost. So −5.1 and 5.1 have a mean of exactly 0. It costs about 9 bytes a cell.

**Doubts** need nothing beyond an ordinary sum. Positive and negative parts would not have done: what matters is the distance from the sure mean, which no seat knows.

- The doubted values' total distance from that mean is at most √(n·squares), and their sum says how it divides between above and below. The field's limits tighten it.
- Squares never fall when a value is added, so the sure and the whole bound them.
- A subset adds to a matrix of products a positive semidefinite part of what all add. That bounds correlations and regressions.

Of ten draws of doubted records, those that left the count, every mean and every fraction served, and the bytes of the change when the doubts appear:

| Doubted | 1,000 | 10,000 | 100,000 | 4 million |
| --- | --- | --- | --- | --- |
| 0.01% | | 10, 2 B | 10, 6 B | 10, 8 B |
| 0.1% | 7, 6 B | 10, 18 B | 10, 22 B | 10, 24 B |
| 0.3% | 6, 17 B | 10, 39 B | 10, 46 B | 10, 45 B |
| 0.5% | 1, 23 B | 7, 55 B | 10, 62 B | 10, 57 B |
| 0.7% | 0, 28 B | 0, 65 B | 1, 70 B | 0, 64 B |

Among 1,000, one doubt in a region of under 50 routers moves its fraction past the tolerance, whatever the arithmetic.

## What is refused without a doubt

- A mean whose values cancel at three scales, each 10¹⁶ or more times the next.
- A trimmed mean whose values cancel, and figures other than the mean and variance of values under 10⁻¹⁵⁰, as before.
- A regression that is ill-conditioned, as before. Its sums are the old engine's plain floats, whose slack allows for 8,000 additions in a row.
- A group whose size is within 0.3% of a `min_group` above 666. An edge of the grid at `min_group` was built and taken out:
  routers of one revision can differ in it, and would then read each other's codes wrongly.

## Time

`-bench 'Sum$'`, in µs on one core of a busy EPYC, for sums of 100 and of 100,000 routers. The first three do not allocate.

| Step | 100 | 100,000 |
| --- | --- | --- |
| Add | 0.2 | 0.2 |
| Reset and two merges | 0.6 | 0.6 |
| Append | 4.1 | 7.0 |
| ParseSum | 4.0 | 6.4 |
| AppendSince | 1.6 | 1.9 |
| ParseSince | 2.3 | 2.6 |
| Round | 8.0 | 10.6 |
| AppendChange | 2.7 | 4.7 |
| ApplyChange | 1.2 | 0.7 |
| Digest | 0.2 | 0.5 |
| Figures | 28.0 | 30.9 |

## Checks

Figures are held to unbounded arithmetic on the records, for 2,000 random mesh files in one long run and 100 in each test run, under random trees of swaps.
Seven terms of the bounds were taken out one at a time. Six failed the random tests, and the seventh, what a wide sum has lost, got a test of its own.

Wrong at first: the sign of a subnormal sum was lost between its two words, which only the test that both ends of a swap agree showed.
