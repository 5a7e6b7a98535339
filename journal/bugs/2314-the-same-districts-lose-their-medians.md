# 2314: the same districts always lose their medians

Status: open, not tried.

**Found by** the model that built [percentiles](../percentiles-without-bins.md).

An answer has room for 3,500 numbers. With 400 districts and 8,000 routers all means are served, but only 95 medians. The others say `"omitted": "limit"`, and are the same in every answer.

Rows could be shed in an order that changes with the id. Each district would then have a median in about one answer of four, and none in all. That was not built.

**Test.** `TestOpenEachOfFourHundredDistrictsHasItsMedian` in `internal/tally`, expected to fail.
