# Percentiles without chosen bins

A model playing an operator on call got "250 to 500" for a p99, and one false record moved a mean 7.6 times. A breakdown by 400 districts was refused when the file was read.

## The sketch

Halves must add and subtract exactly, which rules out t-digest and KLL. Logarithmic buckets, as in DDSketch, are plain counts. With 16 to an octave, two neighbours still fit within 5%, so a percentile at an edge is served.
Edges come from a table: a mixer and its backup must put a value in one bucket, whatever their processors.

These were weighed on paper and not built:

| Option | Why not |
| --- | --- |
| Bound each bucket to 4.7%, as a histogram's | The median's rank is then out by 2.35%, which is ±9% of the value for a lognormal with σ = 1.5 |
| Put every bucket in the result | Every router gets the result, and only mixers get halves |
| A sum in each bucket | The trimmed mean would be far closer than ±2.2%, for about half as many bytes again |
| Buckets only near the last answer | All routers would have to agree on that answer, and an incident is when it moves |

So the residual is of the counts on either side of each cut, to 0.49%, and a candidate cuts only near the ranks that it needs. With one lognormal field and 16 mixers:

| Routers | Half | Candidate for p50, p95, p99 | For `trim = 10` |
| --- | --- | --- | --- |
| 100 | 158 B | 29 B | 50 B |
| 100,000 | 401 B | 37 B | 138 B |

`trim` rounds down, as R and SciPy do, so it drops nothing from a small group.

## 400 districts

Only filled numbers count. A half that would exceed the limit leaves out its last rows, which stay with the giver. Mixers keep the greatest number shed that they have met: otherwise one that has seen only part of the last row could claim it, and void the bound of every detail.
With 1,600 routers all 400 medians are served, in halves of 8.6 KB. With 8,000, all means are, but only 95 medians. That is a limit, and the same groups always lose. Halves of that size were not tried under loss.

## In the simulator

`--figures` adds three percentiles and a trim to both fields, and a regression. Their costs were not measured apart. On the real day, seed 1, with no wrong answer:

| Routers | B/s without | With | Served after the end, p50 |
| --- | --- | --- | --- |
| 100 | 1,385 | 1,780 | 4.73 s, then 4.72 s |
| 1,000 | 188 | 222 | 4.41 s, then 4.54 s |
| 10,000 | 167 | 228 | 5.38 s, then 5.65 s |

`swarm --figures --max-nodes 200 --epochs 1500 --seed 731000` gave 46,331 answers, none wrong. The checker does not count how often these figures are refused.
