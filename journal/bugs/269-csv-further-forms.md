# 269: eight further CSV files were misread

Status: fixed.

**Found by** a model testing the fixes of the clients. `Grand Average`, `All regions`, nameless sums of rounded cells and a short footnote became routers. `1.024` beside `768` was a decimal if another column had `0.5`.

**Cause.** The rules of bug 148 were still too narrow.

**Fix.** More words mark a summary from anywhere in a cell. Nameless rows are judged from the first at the bottom, with rounding. Outside a file with commas, a point needs proof and no bare number beside it.

**Test.** `TestNothingIsMisreadInSilence` in `internal/demo/recordcsv`.

**Cost.** A file with tabs whose every number has three decimals is refused with its line.
