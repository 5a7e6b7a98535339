# 283: CSV rows such as "All Saints" were refused

Status: fixed. [2261](2261-csv-rows-that-may-be-totals.md) has since replaced much of this.

**Found by** a model testing the later fixes of the clients. The released program read them.

**Cause.** The fix of bug 269 took `all` or `average` anywhere in a first or last row's cell for a summary, and three words for a footnote.

**Fix.** Within a longer cell those words need the row to be the sum or mean of its neighbours. A footnote needs four words, or three that are no name, and must stand in no row above.

**Test.** `TestRoutersThatResembleSomethingElseAreKept` in `internal/demo/recordcsv`.

**On the way.** The first version changed two inputs of the older test so that it passed. A second model caught that, and they are back. Each widening of these rules has refused real rows, and each narrowing has let a summary through. A summary with neither a known label nor matching numbers still passes for a router; the demo prints each column's rows and mean.

**Cost.** Two of the finder's files stay refused, with their line, because they can be read in two ways: tabs with three decimals throughout, and a last row with no name and exactly the mean.
