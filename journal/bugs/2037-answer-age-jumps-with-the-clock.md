# 2037: setting the clocks gave an answer an age of hours

Status: fixed.

**Found by** a model testing the HTTP interface and the Go packages. Setting slow clocks raised `TidepoolAnswerStale` on every node, and setting fast ones made the age negative.

**Cause.** The last full answer was dated by mesh time. A late answer also moved that date back.

**Fix.** It is dated by the uptime, and only moves on.

**Test.** `TestTheAnswersAgeDoesNotLeapWithTheClocks` in `api`.

**Cost.** None.
