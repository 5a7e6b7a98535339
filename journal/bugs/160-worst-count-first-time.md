# 160: a past outage joined its worst count to its first time

Status: fixed.

**Found by** a model testing the page in a browser. One router was down for three minutes, and five more for 24 s. The page said that all six were missing for three minutes.

**Cause.** A loss dropped its further falls when it ended.

**Fix.** It keeps those that made up its worst count, and the page says "at worst".

**Test.** `TestAPastLossKeepsTheTimeOfEachFall` in `internal/history`. `TestLossesStateOnlyWhatHappened` checks every stated size and time against the truth in 200 random histories with gaps, restarts and overlapping outages; it draws no joiners or moves. `TestPageStatesOnlyTheTimesThatTheRouterSawAndTellsFieldsApart` reads the page.

**Cost.** Nothing measurable.
