# 3120: the demo took a footer for a router, and a router for a line

Status: fixed.

**Found by** a model testing the clients. Under one text column, psql's `(4 rows)` became a fifth router. A row `--,--` was dropped in silence. A pandas file whose first row had no values was refused as "dashes".

**Cause.** The checks for a footnote and for dashes under the header skipped a single column, and the second took an empty row for dashes. Any row of two dashes or more was a ruler, wherever it stood.

**Fix.** Both checks apply to any table, and an empty row is a router. A ruler is skipped only above the first record, and `--` is none. Any other is an error with its line.

**Cost.** A table that is closed by a ruler, or whose header is underlined with just `--`, is refused until that row is removed.

**Tests.** `TestNoRowIsAddedOrDroppedInSilence` and `TestANumberedRowWithoutValuesIsARouterInAnyPlace` in `demo/recordcsv`.

**Not covered.** A title directly over a single text column reads as its name, since nothing tells the two apart. The manual says to remove it.
