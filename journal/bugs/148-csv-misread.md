# 148: CSV files were misread with exit 0

Status: fixed.

**Found by** a model testing the clients. A row of totals became a router unless it was last and labeled. `1.200` beside `950` was 1.2, `10Mbps` made a category, and the row `-,-` vanished. Also, 400 columns were refused, where 1,000 are promised.

**Cause.** Each rule had been written for one example. The totals check read only the last row's label, any column's decimal comma vouched for all others, a unit needed a space or a decimal mark, and any row of dashes was a ruler. Every number column got a histogram, which passed the limit on numbers.

**Fix.** A summary is found by its label outside the other rows, or anywhere by its label and arithmetic. With no known label it needs an exact sum of at least three rows, at the top or the bottom. A footnote is refused too. A comma must be proven decimal within its own column; a point is in doubt beside bare numbers or with semicolons. Units may be attached. Single dashes are missing values. The widest files do without histograms.

**Test.** `TestNothingIsMisreadInSilence`, `TestRoutersThatResembleSomethingElseAreKept` and `TestTheWidestFileIsRead` in `internal/demo/recordcsv`.

**On the way.** Arithmetic alone refuses the first file that anyone types: 10, 20, 30. A label alone refuses a grade called `average`. Hence both, and the three rows. No rule can tell `1.250,950` in a file with commas from a decimal; it is read as one, and the demo prints each column's mean.

**Cost.** Some files that were read rightly are now refused with their line: a column in which every decimal comma is followed by three digits, and labels such as `5GHz`, which need `--category`.
