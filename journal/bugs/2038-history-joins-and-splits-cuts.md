# 2038: the history joined two cuts, and listed one twice

Status: fixed.

**Found by** a model testing the HTTP interface and the Go packages. A router that rebooted between two cuts listed one. Another got an answer after the next, and listed its cut twice.

**Cause.** Any gap of up to four epochs counted as none, and an earlier id was taken for a clock that went back.

**Fix.** A late answer leaves the cuts alone. After a restart or a pause, one missed id is enough to mark an end as unseen. A label that began after an id that the router missed begins another cut.

**Test.** `TestAnAnswerThatComesAfterTheNextSplitsNoCutAndIsNotTheNewest` and `TestAShortAbsenceJoinsNoCutsAndDatesNoEnd` in `history`.

**Cost.** More ends are marked `end_unseen`. A router that ran and refused still dates an end by its own first whole answer, which may be up to four epochs after its peers'.
