# 2816: in a CSV file of one column, a bad first record became the header

Status: fixed.

**Found by** a model rewriting sample files as people and spreadsheets do. With `#DIV/0!`, `inf` or `about 18.5` under the header, the demo took the header for a title, and lost that router without a word.

**Cause.** In one column, the text just above the first number was the header. A title over a header looks the same as a header over such a record.

**Fix.** Two such lines are refused, with the way out. A title that an empty line or a ruler sets apart is still skipped.

**Test.** Four cases of `TestNothingIsMisreadInSilence` in `demo/recordcsv` failed before. The title in `TestTablesWithoutAModel` now has an empty line under it.

**Cost.** A title directly over a single column must be removed or set apart.
