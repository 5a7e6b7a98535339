# 770: repeated rows of totals or averages became routers

Status: fixed. [2261](2261-csv-rows-that-may-be-totals.md) has since replaced much of this.

**Found by** a model testing the clients. Each region had a `Total` or `Average` row under it. The demo started 7 routers for 5, with exit 0, as in 3d43e06. The row `|:--|--:|` of a Markdown table became a router too.

**Cause.** A label that stood more than once counted as a summary only if every number in its first row was a sum. A ruler could have no colon.

**Fix.** Rows that share a summary's word are refused if each matches the group above it, or each the group below: by sum or mean, rounded to its own digits, or by the extreme, count or median that the word names. A ruler's cell may have a colon at either end. The older rules are untouched.

**Test.** `TestASummaryOfEachGroupIsNoRouter`, the Markdown case of `TestSameTableWrittenDifferently`, and five more files in `TestRoutersThatResembleSomethingElseAreKept`, in `internal/demo/recordcsv`.

**On the way.** Merely dropping the condition "once" would refuse a grade `average`, or a provider `Total Play`, among equal numbers. So all the rows must match, and some group's numbers must vary unless the label is a bare `Total`. Repeated summaries with stale numbers, or in an unknown language, still pass for routers.

**Cost.** A category whose every `average` is the mean of the rows since the last one is refused, with its line.

**A model testing the fix** found that one average of 0, or a blank one, let all through, and that two routers on a plan `Fiber Max` could be refused. Rows that show nothing are now skipped, and a word within a longer name counts only if no router is left without a summary. `TestASummaryThatShowsNothingHidesNoOthers` has the first.

A later tester still had valid tables refused whose rows named `Max` each held the greatest number of the rows before. That is the cost above.
