# 323: a record of a CSV file became its header

Status: fixed.

**Found by** a model testing the clients. Under the header `region,2026`, the row `south,n/a` was the first without a number. The rows above it were dropped as titles, with exit 0.

**Cause.** A title could be as wide as the header.

**Fix.** A row above that is as wide is the header, and so is refused by its line.

**Test.** Three cases of `TestAmbiguityNamesTheLineAndTheCause` in `internal/demo/recordcsv`.

**Cost.** A title such as `Exported,2027-01-05` over a table of just two columns is refused too.
