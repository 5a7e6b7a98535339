# 2112: `ask --for` ended when its router restarted

Status: fixed.

**Found by** a model testing the clients. A polite restart of half a second ended the command, and its question ran on for the day.

**Cause.** It returned the first failed poll's error.

**Fix.** It waits for a router that is out of reach until the question would have ended, and four epochs for one that is back to hear the question again.

**Test.** `TestAFollowedQuestionOutlivesARestartOfItsRouter` in `cmd/tidepool`.

**Cost.** Nothing.
