# 3122: `stats` did not say that fields wait for the date

Status: fixed.

**Found by** a model testing the clients. After a power cut of all with unset clocks, `tidepool_answer_age_seconds` grows, rightly, since [no answer is full](210-age-unknown-without-a-date.md). `TidepoolAnswerStale` sends the operator to `stats`, which printed "not converged".

**Cause.** It named the date only as the reason for its own router's missing values, so not at a router whose values were new, or which had none.

**Fix.** If the answer has no date, a note names the refused fields that have a `max_age`.

**Test.** `TestStatsNamesTheFieldsThatAreRefusedForLackOfTheDate` in `cli`, and six real processes.
