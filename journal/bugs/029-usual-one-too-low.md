# 029: usual_count one too low after a leave around a short cut

Status: fixed.

**Known from** the project's own records. The checker convicted one scenario, which was not kept.

**Cause.** A leave was a bare number, so routers that had heard an answer without serving it could take it off again.

**Fix.** That of [129](129-polite-restarts-end-label.md): a leave has a name and dates, and comes off each size once, whoever tells it and however often.

**Test.** `TestALeaveAroundAShortCutIsTakenOffOnce` in `internal/protocol/labeltest` plays a leave on either side at five moments around such a cut, and fails if a leave is booked each time it is told. The checker found nothing in 900 random histories of a short cut, leaves and a crash among 4 to 12 routers.

**Not shown.** `3d43e06` gave no wrong label in 2,000 of those histories either, so the first scenario has not been found again. The test shows that its recorded cause is gone.

**Cost.** Within that of 129.
