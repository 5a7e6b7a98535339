# 3404: `demo --records` took five kinds of row that it promises to refuse

Status: fixed. Each gave a wrong figure in the demo.

**Found by** a model testing the clients and connectors.

| Row | Cause | Now |
| --- | --- | --- |
| `north,1,200,` under three columns was read as 1 and 200 | Empty cells beyond the header were always ignored | Only if every record has them |
| A last row of 21.87 under cells that add up to 21.86 | Rounding was allowed only beside an empty label | Any sum may be rounded |
| `Insgesamt`, with a sum beside a mean | A labelled row had to be the sum in every column | In one, if the others are sums or means |
| A footnote in the second column | Only the first was looked at | All are |
| The second header of two joined exports | Its byte-order mark made it differ | The mark is dropped |

A second tester then found four more, which are refused too: sums beside a column with under three numbers, a sum beside a mean of two digits, a row of sums above one of means, and a footnote with a comma.

**Test.** `TestRowsThatMayBeNoRoutersAreRefusedWithTheirLines` in `recordcsv`. Each was taken before.

**Cost.** A stray separator at the end of only some rows is now an error with its line. A first or last router within 0.5% of the others' sum needs `--every-row`.
