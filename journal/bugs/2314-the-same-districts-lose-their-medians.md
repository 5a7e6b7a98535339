# 2314: the same districts always lose their medians

Status: open, tried.

**Found by** the model that built [percentiles](../percentiles-without-bins.md).

An answer has room for 3,500 numbers. With 400 districts and 8,000 routers all means are served, but only 95 medians. The others say `"omitted": "limit"`, and are the same in every answer.

**Tried.** With the limit lifted, 16 mixers serve all 400 medians of a lognormal field, at these sizes:

| Routers | Half | Candidate, which every router gets |
| --- | --- | --- |
| 8,000 | 20 KB | 13 KB |
| 100,000 | 86 KB | 25 KB |
| 1,000,000 | 124 KB | 37 KB |

A mixer sends some 40 halves in a pass, and no message can be over 82 KB. So from 100,000 routers on there would be no answer at all, and far smaller halves already [cost ids on slow lines](../questions-give-way.md). The limit stays.

Rows could be shed in an order that changes with the id, which was not built. Each district would then have a median in about one answer of four, and none in all. Routers of `b1624841` would add such a half to the wrong rows.

`tidepool ask 'median(x) where district in (...) by district'` gives any district's median.

**Test.** `TestOpenEachOfFourHundredDistrictsHasItsMedian` in `internal/tally`, expected to fail.
