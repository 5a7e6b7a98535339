# 2262: the demo takes a subtotal in another language for a router

Status: fixed.

**Found by** a model reading the project's own records. With a row `Yhteensä` under each region, `demo --records` starts six routers for four. It prints the column's values, which show it.

**Cause.** Summaries are known by English and German words, and without one only as the first or last row.

**Fix.** One row's numbers prove nothing, but those of a whole label do. A label is refused if it ends the file, a grand total aside, and each of its rows is the sum or the mean of the rows since its last, at least two of them tellingly. The group's name may be part of the label, as spreadsheets write it.

**Tests.** `TestASubtotalInAnotherLanguageIsNoRouter` in `demo/recordcsv`. `TestRoutersSeldomPassForSubtotals` reads 2,000 random files of a few plans' speeds, and none is refused.

**Not covered.** Subtotals with such a label that stand above their groups, or whose numbers are stale.
