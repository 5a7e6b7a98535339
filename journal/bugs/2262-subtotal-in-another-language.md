# 2262: the demo takes a subtotal in another language for a router

Status: open, against the manual's word that a row of totals is an error.

**Found by** a model reading the project's own records. With a row `Yhteensä` under each region, `demo --records` starts six routers for four. It prints the column's values, which show it.

**Cause.** Summaries are known by English and German words, and without one only as the first or last row.

**Not mended,** since nothing else marks such a row but its numbers, and [guessing by those](2261-csv-rows-that-may-be-totals.md) has failed five times.

**Test.** `TestOpenASubtotalInAnotherLanguageIsNoRouter` in `demo/recordcsv` is an expected failure.
