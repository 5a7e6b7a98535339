# 179: one write with the clock far ahead stopped downtime from refilling the budget

Status: open, tried.

The case that was found is fixed. A narrower one remains.

**Found by** a model testing the operator's tools. A founder ran once a year ahead, and then briefly each day. Its eighth revision was accepted and lost.

**Cause.** The budget's mark never went back, so until the clocks reached it only a single run's uptime earned writes.

**Fix.** Revisions are outside the budget ([102](102-revision-spent-budget.md)). For counts and contacts, the mark now follows mesh time back if that is over a day behind, and earns nothing for it.
The clock that it left keeps a mark of its own, so a return to that one earns nothing either.

**Test.** The case "crash loop after one write a year ahead" of `TestNoDayHoldsMoreThan22Writes` in `internal/store`.

**What remains.** The mark moves with a write. If the whole budget was spent under the wrong time, that takes one run of two hours or more.
`TestDowntimeRefillsABudgetThatWasSpentAYearAhead` is expected to fail.

**Cost.** A mesh time that keeps cycling among three dates, each over a day from the others, could earn extra writes.
