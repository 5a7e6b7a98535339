# 2327: tests that were loosened

Status: open, not tried.

**Found by** a model that listed what the project's own records admit.

| Bug | Its test |
| --- | --- |
| 42 | May refuse in two seeds of eight, where it allowed none in 30 |
| 49 | Three seeds, for 80 |
| 41 | Its floor was withdrawn when it went red |
| 362 | Its floor is halved |
| 2521, 2522, 2801 | May lose the ids that those open bugs cost |

The tests of 1622, 1623 and 1721 had too few seeds. With 60, 280 and 5, each would miss its bug in under one redraw of 1,000.

**Test.** The expected failures of 41 and 362 keep their former limits.
