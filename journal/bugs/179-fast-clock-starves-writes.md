# 179: one write with the clock far ahead stopped downtime from refilling the budget

Status: fixed.

**Found by** a model testing the operator's tools. A founder ran once a year ahead, and then briefly each day. Its eighth revision was accepted and lost.

**Cause.** The budget's mark never went back, so until the clocks reached it only a single run's uptime earned writes.

**Fix.** Revisions are outside the budget ([102](102-revision-spent-budget.md)). For counts and contacts, the mark now follows mesh time back if that is over a day behind, and earns nothing for it.
The clock that it left keeps a mark of its own, so a return to that one earns nothing either.

**Test.** The case "crash loop after one write a year ahead" of `TestNoDayHoldsMoreThan22Writes` in `internal/store`.

**On the way.** The mark moves only with a write, so a budget that was wholly spent under the wrong time stayed spent on a router that never ran two hours. The write that brings the mark back may now overdraw by one.
That keeps the limit: ten, one overdrawn, and eleven earned before a day is over. `TestDowntimeRefillsABudgetThatWasSpentAYearAhead` and `TestAClockThatKeepsLeapingBackOverdrawsOnce` show both sides.
A second leap back before any time has been earned is not paid for: from the disk it looks like a crash loop.

**Cost.** A mesh time that keeps cycling among three dates, each over a day from the others, could earn extra writes.
