# 3182: the demo refused a missing first number, and a long last name

Status: fixed. It came with the fix of [3120](3120-rows-added-or-dropped-in-a-csv-file.md).

**Found by** a model testing that fix. A first row of `-` was refused as part of the header, and a single column that ended in `TP-Link Archer C7 v2` as having a note. `b1624841` read both.

**Cause.** Checks for wider tables had been applied as they were.

**Fix.** A lone dash is a missing value in the first row too. In a single column, words are a note only if they read as a sentence: an ordinary first word, and a later one in lower case.

**Left.** A last row such as `Frankfurt am Main` cannot be told from a note, nor a first row `-,-` from an underline, as in [2261](2261-csv-rows-that-may-be-totals.md). Both errors name `--every-row`.

**Test.** `TestAMissingFirstNumberAndALongLastNameAreRouters` in `demo/recordcsv`.
