# 2031, 2113: a question's answer was shown in another revision's unit

Status: fixed.

**Found by** a model testing the figures: across a change of unit, `ask` printed 200% for 2%. A model testing the clients saw the same on the page (2113).

**Cause.** Both scaled and labeled the answer by the questions in force. [172](172-units-of-another-revision.md) had been mended by fetching an epoch's own questions, but a node keeps 32 ids of those, and a question's answer for longer.

**Fix.** The answer names each column's `unit`, and its `min_group`. `Field.In` decides a unit for the answers, the history, the metrics and the records, and one scale prints it in `stats`, `ask` and `history`. On the page all scaling is in `percent.js`, by the unit that an answer or a point names itself.
A variance was printed as a fraction beside a mean in percent, and is now in the square of the unit. `/metrics` has `tidepool_field_unit_info`.

**Tests.** `TestAOneOffAnswerIsPrintedInItsOwnUnits` in `cli`, and `TestPageShowsEachFigureInTheUnitOfItsOwnRevision` in `api`, in a browser.

**Cost.** Against a node of b1624841, which names no units, `ask` prints the bare numbers.
